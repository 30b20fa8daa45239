# I602. A collar of zeros hid the file beneath it

**How it showed.** Two files of probabilities overlap. The later has a collar of zeros and no nodata value. The map had a hole of 76,800 pixels, although the earlier file had scores there.

**Cause.** The mosaic was painted first, and only then were pixels that rule out every class made holes.

**Fix.** The mosaic is told which value that is. Where a painted pixel is blank, it looks one layer deeper in every band, until the pixel has data or no layer is left. Marking each file's blanks before painting would be cheaper, but fails where each class has files of its own, since a 0 in one class is data. Only stripes with both a blank and an overlap are read again.

**Test.** `test_a_collar_hides_no_file_beneath_it`.

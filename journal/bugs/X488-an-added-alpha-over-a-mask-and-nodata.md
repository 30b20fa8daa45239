# X488. An added alpha over a file with a mask and a nodata value is refused

**Found by** a tester, as a lead.

**How it shows.** A sound input is refused. `gdalbuildvrt -addalpha` over such a file gives a VRT that "ignores the mask", and the advice is to use `gdalbuildvrt`.

**Cause.** If a file has a nodata value, GDAL paints a constant alpha over it, and leaves its mask out unasked. The rule against VRTs that drop a mask took that for the user's wish.

**Fix.** Under a painted alpha the file's mask still counts, as it does under `-separate`. So its holes are never shown as data. The test is `test_a_file_with_a_mask_and_a_nodata_value_keeps_the_holes_of_both`.

**Cost.** GDAL itself shows the masked pixels of such a VRT, and we do not.

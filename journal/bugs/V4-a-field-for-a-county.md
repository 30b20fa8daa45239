# V4. A trial with a small `--aoi` replaced the map of a large one

**Found by** a tester of updates and vector files.

**How it showed.** `label --aoi field` replaced the county's map without `--overwrite`, and a second trial deleted the kept version.

**The cause.** Only a map without an area was protected. Two areas were never compared.

**The fix.** The area's pixels are counted when the model is described, and the commit records that number. A smaller area on the same grid needs `--overwrite`, unless it is an update. A digest of the area would be cheaper, but would also refuse the county after a trial.

**Test.** `test_a_smaller_area_replaces_a_larger_one_only_if_that_is_asked_for`.

**Cost.** The mask's distinct blocks are read once more, up to 2^28 pixels, beyond which the number is an estimate. A map that was written before this has no number.

**Checked later.** Such a map is protected too by now. A field was refused over a county that 34e2d569 had written, in each of the five formats, and 0.3.0 had no `--aoi`. Nothing of this bug is open.

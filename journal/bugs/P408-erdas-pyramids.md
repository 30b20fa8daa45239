# P408: A new map was shown with the old one's Erdas pyramids

**Who found it.** A tester of files and outputs.

**How it showed.** After `gdaladdo` with `USE_RRD`, GDAL showed the old map wherever the new one was zoomed out.

**The cause.** Those pyramids lie in `STEM.aux`, which was none of the sidecars that we knew.

**The fix.** A `.tif` or a `.vrt` is refused before any work if such a file names it. To move the file along would need sidecars that go by the stem, and two outputs could then both take one for theirs. Pyramids that are built while a job runs are not noticed.

**Test.** `test_no_map_is_published_under_the_pyramids_of_the_old_one`.

**The cost.** Two more looks, side by side, before each such output.

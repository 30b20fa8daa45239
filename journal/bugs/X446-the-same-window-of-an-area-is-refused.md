# X446. The same window of the same area is refused

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** Sound use is refused, and nothing is lost (promise 119 asks for `--overwrite` only for a part of a map). An area reaches beyond a window. `label --aoi --window` writes a map, and `fetch --window` of a job with the same area is then refused there, in every format tried. For a `.tif` that was seen with an area inside the window too. For a `.npy` or a `.png` the other order is refused too, and so is an unchanged `label` command whose output the program wrote before today: "it holds the map of an area of 2400 pixels, and --aoi leaves only 1200". It holds 1,200. One `--overwrite` gets past it.

**Cause.** Today's "Count an area of interest only within the window". `is_same_area` wants the same frame and count, which a windowed job and a whole one do not have, and `old_footprint` measures only rasters again.

**Fix.** A commit notes the name and the version of the area's file. The same ground through the same file is no part of itself, so nothing is counted then. The name alone would not do, since the file may have been drawn anew. The version stays out of the map's provenance.

**Tests.** `test_a_label_and_a_fetch_of_one_window_replace_each_other` and `test_an_area_that_has_shrunk_under_the_same_name_needs_the_flag`.

**The second fix.** That left a copy of the file, polygons that are drawn for each call, a grid without a georeference, and older outputs. A digest of the whole mask would have told the first three, but a job in a window would have had to read all of its mask.
A `fetch` has no mask, but each tile's output says where it has data. So where it used to refuse on a doubt, it now counts the window's labels, and the commit compares those with the old map's. An array's commit records that count, and a raster is measured.

`test_a_fetched_window_replaces_that_of_a_copy_of_its_area` and `test_a_fetched_window_is_judged_by_the_labels_in_it` show it.

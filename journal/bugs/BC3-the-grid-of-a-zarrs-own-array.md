# BC3. A `.zarr` cannot lend its grid to its next version by the name of its array

**Who found it.** A tester who attacked the later fixes of the cluster and of outputs.

**Kind.** It was a regression from 41c643d4: 0.6.0 does not have it.

**How it shows.** `label scores.tif --like map.zarr/labels -o map.zarr` is refused with "map.zarr is part of the model, or another output", although Seamline has written that map. A map of ours may lend its grid, and `--like map.zarr` does. Nothing is lost.

**The cause.** `is_ours` in `JobOptions::check_outputs_apart` looks for a log under the very name that `--like` gives. The log is that of the group, and not of its array.

**The fix.** It asks for the log of the output that the name lies in.

**Test.** `test_a_zarr_can_lend_its_grid_to_its_next_version_by_the_name_of_its_array`. It passes with `--like map.zarr`.

# P407: A link that was pointed elsewhere kept the old class names

**Who found it.** A tester of files and outputs.

**How it showed.** `latest.tif` was pointed from one map to another. Every map that was published through it then had the first one's class names.

**The cause.** GDAL looks for a link's sidecar beside the link, so we put a second link there. That was made only if its name was free.

**The first fix** removed a second link that led to another map's sidecar, at the next install. From `ln -sf` until that run the link was still stale, and no program of ours runs then. A link cannot name "the other link's target, with a suffix".

**The fix.** We make no second link, and an install removes one that it finds. No class names are better than wrong ones.

**The cost.** Through a link, GDAL shows a `.tif` without its class names, and without its CRS if that is one of the few that only the sidecar holds. The target has both, and so does a link to a `.vrt`.

**Tests.** `test_a_link_that_was_pointed_elsewhere_shows_no_other_maps_class_names` and `test_a_run_removes_the_link_to_a_sidecar_that_an_earlier_release_has_made`.

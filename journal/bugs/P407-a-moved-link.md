# P407: A link that was pointed elsewhere kept the old class names

**Who found it.** A tester of files and outputs.

**How it showed.** `latest.tif` was pointed from one map to another. Every map that was published through it then had the first one's class names.

**The cause.** GDAL looks for a link's sidecar beside the link, so we put a second link there. That was made only if its name was free.

**The fix.** An install removes a sidecar beside the link that leads to another map's.

**Open.** From `ln -sf` until the next run, the second link is stale, and no program of ours runs then. A link cannot name "the other link's target, with a suffix". Without it, QGIS would show no class names through a link, and could lack the CRS.

**Test.** `test_a_link_that_was_pointed_elsewhere_shows_that_maps_class_names`.

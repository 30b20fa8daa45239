# X445. The confidence of a map that is in place is undone

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** Outputs that do not belong together, after a kill in a short instant (promise 263). On a disk, a command is killed once `map.vrt` and `sure.tif` are both in place, but before the map's install is recorded. GDAL adds statistics to the `.vrt`. The user runs `seamline versions` on each, as the README advises. The new map stays, and the earlier run's confidence comes back beside it. The right one is kept only as a previous version.

**Cause.** Today's "Let anybody undo a confidence whose map never comes"; the test passes before it. The installer does not recognise the edited map, and records an install without `stamps`. `trace` calls that `Withdrawn`, which makes the confidence an orphan. A commit whose install has displaced the old map should not count as one that never came.

**Open.** No fix has been tried. We kept the undo, since a wrong confidence had followed any cancel or refusal. `test_statistics_do_not_cost_a_killed_writers_map_its_confidence` is expected to fail.

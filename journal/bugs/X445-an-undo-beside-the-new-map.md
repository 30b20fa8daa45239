# X445. The confidence of a map that is in place is undone

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** Outputs that do not belong together, after a kill in a short instant (promise 263). On a disk, a command is killed once `map.vrt` and `sure.tif` are both in place, but before the map's install is recorded. GDAL adds statistics to the `.vrt`. The user runs `seamline versions` on each, as the README advises. The new map stays, and the earlier run's confidence comes back beside it. The right one is kept only as a previous version.

**Cause.** Today's "Let anybody undo a confidence whose map never comes"; the test passes before it. The installer does not recognise the edited map, and records an install without `stamps`. `trace` calls that `Withdrawn`, which makes the confidence an orphan. A commit whose install has displaced the old map should not count as one that never came.

**Fix.** A commit without `stamps` orphans nothing if OUT shows a map, and the old one has been displaced or there was none. We did not have `trace` call it `Published`: the log cannot tell an edit of the new map from a stranger's file, and a job would then be confirmed whose map may be gone. So a detached job in this case still ends as failed, with both outputs in place.

**Tests.** `test_statistics_do_not_cost_a_killed_writers_map_its_confidence`, and `a_companion_stays_if_its_map_is_edited_before_the_install_is_recorded`, which has a first map too.

**Cost.** If such a map is replaced by a stranger's file before its install is recorded, its confidence stays, as it does a moment later.

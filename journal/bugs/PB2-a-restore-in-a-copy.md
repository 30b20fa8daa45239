# PB2. A restore in a copy of a series wrote into the original

**Who found it.** A tester of outputs and updates.

**How it showed.** After `-o 'maps/{date}.tif' --change change.tif` and `cp -r maps trial`, a restore of `trial/y0.tif` rolled back `maps/y1.tif` and `maps/y2.tif`. Both folders then held dates of two runs.

**The cause.** Each commit records the paths of all files of its series, from the folder that has them all. The restore climbed as many folders as its own recorded path had, without looking at their names, and came down into the original. Absolute paths, which are recorded if the map of change lies in another store, had the same fault.

**The fix.** Each other file is found from the asked one. It belongs to the same series only if the way up to their common folder has the names that were recorded. A map of change that does not is left, with a warning. If a date does not, the restore is refused: a copy cannot be told from a renamed folder, and in the second case the dates would no longer fit.

**Test.** `tests/publishing/test_restores_in_copies.py`, and `a_copy_has_only_the_files_that_were_copied_with_it` for stores.

**The cost.** A series of `{date}/map.tif` in which one date's folder was renamed cannot be restored from that date until the name is put back. No format changes.

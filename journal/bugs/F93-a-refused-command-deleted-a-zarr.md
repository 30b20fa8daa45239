# F93. A refused command deleted a whole `.zarr` in a store

**How it showed.** A tester of the fix for [F78](F78-a-command-that-waited-before-its-claim.md) removed a map's `.zmetadata`, as people do after a correction, and then ran a command with a mistyped model and that OUT.
It ended with 2, and every object of the map was gone. A job that failed did the same. Of a whole map, GDAL's `pam.aux.xml` was deleted.

**Cause.** A writer that gives up sweeps away all that has one of our names and is no part of the published result. Without an index nothing is part of it, so the map was taken for a first commit that had broken off.
Since F78's fix, a command that is refused gives up too.

**Fix.** Without an index, nothing is deleted unless the writer had an unfinished attempt there and every file is signed. If there is any metadata, all must be signed by that writer.
Only the writer that has replaced a map removes its sidecars.

**Tests.** Those that name this ID in `tests/maps/test_users_files.py`.

**Cost.** A writer whose first commit breaks off reads the start of each file, one by one, before it deletes them. If one is not its own, all stay until a writer publishes there.

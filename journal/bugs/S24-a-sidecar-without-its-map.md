# S24. A job removed somebody else's sidecar

**How it showed.** `a.tif.aux.xml` or `b.vrt.ovr` lay under a write root without its map. Any user's job could take the free name, and publishing removed the file.

**Cause.** The fix for S15 looked only at the output's own name.

**Fix.** Where the map is absent, its sidecars must be the user's. Those that the cluster publishes are recorded too, so a user who moves their map away can still publish the next.
Beside a map they go with the map, since QGIS rewrites them.

**Test.** `test_a_sidecar_without_its_map_is_kept_from_all_but_its_user` in `tests/cluster/test_owners.py`.

**Cost.** Five more looks at the storage for each check of a free name, and after each commit. A user who removes a map but leaves overviews of their own making is told to remove those too.

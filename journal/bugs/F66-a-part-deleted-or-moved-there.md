# F66. A job replaced a map from which a part had been deleted, or into which one had been moved

**How it showed.** `zarr` deletes a chunk that is set to nodata, and `mv`, `cp -p` and `rsync -a` give a corrected chunk or piece its old time. The user's next job replaced such a map.

**Cause.** [F65's fix](F65-a-map-corrected-by-hand.md) looked only at parts that were modified after the map's metadata or index.

**Fix.** The parts are counted. On a disk a part is also looked at if its status has changed since, a time that no copy can bring along. A chunk must then be signed by the very attempt that published the map, and a piece must have its checksum.
A backup by hard link or a `chmod` changes the status of every part, and must not have a huge map read to its end. So a piece is not read if it was last modified between the making of its folder and the index.

A piece that is given a time in just that span still passes. So do a copy of another chunk of the same map and an unedited piece of any of our maps, which hold no pixels that were made by hand.
To sign a piece with its attempt would tell those too, but the pieces of two runs would then no longer be the same bytes. These became [F69](F69-edits-that-look-like-our-own-work.md), whose fix took the place of these rules.

**Tests.** Those that name this ID in `tests/cluster/test_owners.py` and `crates/raster/tests/changes.rs`.

**Cost.** After such a backup, each look at the map opens every part. It reads the pieces whole if the file system does not tell when a folder was made, or if they were restored from a copy.
A map that has lost a part by accident must be removed before a user's job can replace it.

# F65. A job replaced a `.zarr` or a `.vrt` whose pixels had been corrected by hand

**How it showed.** A user's job published a map. Somebody changed some labels with `zarr`, or in one of the pieces with rasterio. The user's next job replaced the map, and the corrections were lost.
[The guide](../../docs/security.md#whose-files-a-job-may-replace) promises a refusal, and an edited `.tif` got one.

**Cause.** Such a map was known only by its `.zmetadata` or its index, which an edit of pixels leaves alone.

**Fix.** Its stamp now includes the latest chunk or piece that is younger than that file and that we did not write. So every check of owners sees the edit, on a disk and in a store.
Age alone would not do, since a step of the clock or a node that wakes late would then stop a nightly job. Our chunks are signed already, and a piece now ends in a checksum, since GDAL can edit a block in place without any sign.
Maps that nobody has edited keep their stamps, so the records of owners stay valid.

A part that was deleted, or put there with an old time, still went unseen. That was [F66](F66-a-part-deleted-or-moved-there.md).

**Tests.** Those that name this ID in `tests/cluster/test_owners.py` and `crates/raster/tests/changes.rs`.

**Cost.** A piece is 8 bytes longer. Each of a job's few looks at an existing `.zarr` or `.vrt` reads its metadata and lists its chunks or pieces. In a store that is one request for each thousand.

# F68. A user's job may not replace a `.vrt` whose statistics GDAL has computed

**This is open.** It loses nothing.

**How it showed.** A user's job published a `.vrt`, and rasterio computed its statistics, as `gdalinfo -stats` does. The next job was refused, since the map was "not as the cluster has published it".

**Cause.** GDAL keeps the statistics of other formats in a sidecar, but those of a VRT in the file itself, which it writes anew. So the file has indeed been changed.

**Why it is not fixed.** GDAL respells the whole file, its CRS included, in a way that depends on its version. To tell that from a correction of the CRS or the colours, the cluster would have to know a map by its meaning and not by its stamp.
A mistake there would lose somebody's correction, while this refusal costs only time. A read-only index would make GDAL fail for most users, and would not stop root.

**Test.** `test_to_compute_a_maps_statistics_stops_no_nightly_job` in `tests/cluster/test_owners.py`, which is expected to fail for a `.vrt`.

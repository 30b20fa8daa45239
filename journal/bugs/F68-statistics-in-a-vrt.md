# F68, F81. A user's job could not replace a `.vrt` whose statistics GDAL had computed

**How it showed.** A reviewer of the fix for F65 had a user's job publish a `.vrt`, and rasterio compute its statistics, as `gdalinfo -stats` does. The next job was refused, since the map was "not as the cluster has published it".

**Cause.** GDAL keeps the statistics of other formats in a sidecar, but those of a VRT in the file itself, which it writes anew in its own spelling.

**Fix.** An index of ours is known by what it says. That leaves out statistics, histograms, white space, the order of unlike elements and the spelling of numbers. A CRS is compared by its code, its datum, its projection, its numbers and its axes,
so a correction of one parameter is seen even if the code was left as it was. Any difference that is not known to be one of spelling counts as an edit.

**F81 is what is left, and is open.** It loses nothing. GDAL's spelling of some CRSs cannot be foreseen without PROJ's database: one that the input gives as a PROJ string or in another dialect, a code that is newer than our table, or one whose datum EPSG has renamed since, but for eight that we know.
Of 1,510 codes that we tried with GDAL 3.10, 1,252 were recognised, among them all the usual ones, and most of the rest are newer than the table. Such a map still counts as edited once it has statistics. To go by the code alone would lose the correction of anybody who changes a parameter and leaves the code.

**Tests.** Those that name these IDs in `tests/cluster/test_owners.py`. That of F81 is expected to fail.

**Cost.** The index has three more items of metadata, in the domain `seamline`. Somebody who changes only its statistics, or only the title of a CRS that has a code, has made no edit.

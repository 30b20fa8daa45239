# W31: GDAL cannot place a rotated Zarr, and a vertical CRS is dropped

**Who found it.** A reader who compared the promises with the manual.

**How it shows.** GDAL opens a rotated `.zarr` without a transform, though rioxarray finds it. From a GeoTIFF in EPSG:32633+5773, a `.vrt` or a `.zarr` gets only EPSG:32633. No pixel is misplaced by that.

**The cause.** GDAL places a Zarr by its arrays `x` and `y`, which a rotated grid cannot have. And a GeoTIFF's keys become text by the code of their horizontal part.

**Open.** We tried to give GDAL 3.10 the transform in `OUT.aux.xml`, in `labels/.zarray.aux.xml` and in `pam.aux.xml`. It read none of them, and wrote none when it was itself told the transform. To refuse a rotated `.zarr` would end what works in rioxarray.

**The heights are mended.** We have no WKT for vertical CRSs, but GDAL also takes `EPSG:32633+5773`, in a VRT and in a Zarr's `_CRS`. Both formats now say that, and our readers compare it by its first code. CF's `crs_wkt` still has only the horizontal part.

**Tests.** `test_a_map_keeps_a_vertical_crs`. The rotated Zarr's test beside it is expected to fail.

# RD9. Two CRSs that GeoTIFF holds as text were taken for one

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. Scores and a guide in Mollweide, with meridians 10 degrees apart, passed as one grid.

**Cause.** Keys were compared without their citations, and GDAL keeps such a CRS only in a citation. Esri's wording gives no `Definition` either.

**Fix.** Where no key names the projection, the cited texts must agree from the datum on. Across dialects, as between a Zarr and a GeoTIFF, the method and the meridian of the world's projections are compared. To teach `Definition` Esri's wording was rejected: Esri has other names and parameters for many methods, so equal CRSs would have been refused.

**Test.** `test_two_crss_that_geotiff_holds_only_as_text_are_told_apart` and `test_such_a_crs_is_compared_with_that_of_a_zarr`.

**Cost.** Two such GeoTIFFs whose datums are merely named differently are refused now.

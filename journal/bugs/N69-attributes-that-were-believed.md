# N69. An xarray's attributes were refused, or believed too readily

**How it showed.** A tester of the fix for [N63](N63-a-crs-among-the-attributes.md) found three things. A CRS in `attrs` that was PROJ text, a URN, a bare number or `WGS84` was refused beside a GeoTIFF of the same grid. An array with only CF's parameters was refused even for a result in memory. And `attrs["transform"]` placed a sliced array without coordinates wrongly, as it did any whose transform was in GDAL's order.

**The cause.** That fix passed on attributes that had been ignored before. The engine compares only EPSG codes and WKT, and slicing leaves attributes as they are.

**The fix.** The Python package turns the CRS into a code or WKT, with pyproj or rasterio where it takes those. CF's parameters go through pyproj, and without it the map has no CRS and a warning says so. An xarray's plain `transform` is ignored again. Its `proj:transform` or `spatial:transform` is ignored if the shape that is stated with it is not the array's.

**The test.** The three that name this ID in `tests/python/test_like_its_file.py`.

**The cost.** An xarray with only a plain `transform` lies nowhere, though its Zarr file is placed by it. With neither library installed, PROJ text is still taken to differ from a file's CRS, as it is in a Zarr file. A slice without coordinates or a stated shape cannot be told from the whole.

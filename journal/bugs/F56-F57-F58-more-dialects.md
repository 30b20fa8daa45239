# F56, F57, F58. More dialects that were misread

Each of these ended with exit code 0, and gave another map than that of what GDAL or xarray reads. Each time the cause was that we passed over what we did not know.

| ID | Input | Seen | Now |
|---|---|---|---|
| F56 | A GeoTIFF whose nodata value is `-9999,5` or `-1.#INF`, as old programs wrote it | Its holes got labels | Read. Any other text that is no number is refused |
| F56 | An `.aux.xml` with names in another case of letters | It was ignored | Read |
| F56 | Colours in CMYK or Lab, which GDAL converts | Other values | Refused |
| F57 | A Zarr with `_Unsigned = "false"` | Negative scores were the greatest | Read |
| F57 | A sliced Zarr that has only one of its two coordinates | It lay where the whole had lain | Read |
| F57 | A Zarr with x before y, which only the attribute `axis` tells apart | Transposed, and elsewhere | Refused |
| F58 | A VRT with an attribute such as `Scale`, which GDAL takes for an element, or with two bands in one source | Other values | Refused |

**Tests.** Those that name these IDs in `tests/maps/test_places_and_holes.py` and `test_vrts.py`.

**Cost.** A guide in CMYK or Lab must be converted first. The refusal gives the command.

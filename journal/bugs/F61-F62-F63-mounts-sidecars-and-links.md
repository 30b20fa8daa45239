# F61, F62, F63. A mounted file, an edited sidecar, and links that fan out

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| F61 | OUT replaced the input, which was mounted under another name, as by `docker run -v a.tif:/in.tif` | [F53's fix](F52-F53-F54-F55-more-files-that-were-lost.md) compared only equal names | A folder, or a file that has no hard links, is also known by its own device and number |
| F62 | An `.aux.xml` with an empty `SRS`, or whose nodata value has other bytes than digits, was not read as GDAL reads it | Both were passed over | The first takes the CRS away, and the bytes count |
| F63 | A pattern or a Zarr with a few layers of links took exponential time | Each way to a folder was walked | More than 4,096 ways to one folder are refused |

**Tests.** Those that name these IDs in `tests/maps/test_users_files.py` and `test_places_and_holes.py`.

**Cost.** A few more looks at each input file when an output is checked.

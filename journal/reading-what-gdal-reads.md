# Reading what GDAL reads
<!-- Data in and out: Sidecars, and the files that we misread without a word -->

**The problem.** Our tests fed the reader files that GDAL wrote, but only of kinds that we had thought of. The documents said that sidecars were ignored, as if that were a limit.
It was a wrong answer: a scale or a mask that lay only in one was lost, and the job ended well.

## Sidecars
We asked GDAL 3.10 where we were unsure of its order. An `.aux.xml` overrules the TIFF's own nodata and names, and a scale in it also resets the offset to 0.

| Question | Chosen | Why not the other |
|---|---|---|
| Pin a sidecar's bytes, or its meaning? | Its meaning | QGIS writes statistics into the `.aux.xml` of a map that it shows. To look at the input would have ended the job |
| A store answers 403 for one | It is absent | S3 says so of every missing key to those who may not list the bucket. The price: a sidecar that exists and is denied is lost, as in GDAL |
| It lies outside the allowed roots | The node refuses, and the client uploads | To pass over it would give another answer on a cluster than alone |
| There is a mask and a nodata value | Both count | rasterio heeds only the mask, and then -9999 is a score |

A far file now costs two more requests when it is opened, and eight if it has no transform.

## A sweep
A throwaway script then wrote some 250 files with GDAL 3.6 and 3.10, xarray and zarr. It compared our grid with what those read, and the CRS and transform of all three outputs with the input's.
What it found is now in `tests/maps/test_dialects.py`. Each of these had ended with exit 0:

| File | What we did |
|---|---|
| With an alpha band, from `gdalwarp -dstalpha` | Took it for one more class, which won everywhere. That was documented, for the sake of four classes in bytes; now only those are excepted |
| Zarr from GDAL 3.10 | Lost the CRS, which is only in `pam.aux.xml`. So did one with the CRS on its group |
| Sparse LERC, in strips or by band | Read zeros for nodata |
| Big-endian LERC | Read noise. Now refused |
| Nodata `-3.40282e38`, for the least float | Missed it |
| A VRT that narrows the type, or makes a mask of a band | Ignored that. Now refused |
| Zarr with float32 coordinates, or a single row | Moved the map: by a sixth of a pixel, or by as many rows as were cut off |
| Zarr with a fill value of -9999, or with `_Unsigned` | Took the numbers as they are stored |

Predictors, byte orders, rotated transforms, `PixelIsPoint`, sharding and the orders of dimensions were all right. Refused before and read now: LZMA, an array for each band, and a VRT that gives its file a georeference.

We still differ from GDAL on purpose in one thing: a gap in a mosaic, and a file's own nodata, make holes even if the VRT declares none. And in two by neglect: a vertical CRS is dropped between formats, and CMYK is not converted.

## A stricter S3
moto checks no signature as we run it. Of what our registries offer, Ceph's gateway and Swift each need a cluster of their own, and `s3s-fs` a build. nanio is a small Python package that checks signatures, and one test now sends it every kind of request.
It refuses a range that reaches beyond the end of a file, which S3 allows, and that failed every file under 64 KiB. We now take such a file whole, which also mends empty ones.
It also signs a query as it was sent and not in canonical form, so it refuses our listing of a prefix with a space or a tilde. We left that: it is the server that departs from the specification.

## A cold cache
Read-ahead had been built for `.npy` only. An uncompressed GeoTIFF of int16, 512 x 3,072 x 180, on one thread of a busy machine; three alternating runs of `seamline label`, in seconds:

| | Cached | Cold | Cold, with `Image::expect` |
|---|---|---|---|
| Strips | 1.3, 1.1, 1.2 | 3.4, 3.1, 3.4 | **1.1, 1.4, 1.2** |
| Tiles | 1.1, 1.1, 1.2 | 3.1, 3.4, 3.8 | **1.0, 1.2, 1.3** |

The last column also has two passes less over integers, which cannot be NaN: 13% of the profile.

# Writing a map that is larger than memory
<!-- Data in and out: How to write a COG that is larger than memory -->

## One COG

A COG has its directories first and its smallest overview next, all of which are known last. `tiff-writer` puts its directories at the end, and our notes on its COG layer said that it keeps raw blocks on disk and has no mode for overviews.
So we use its encoders for the header, the directories and the blocks, and choose the order ourselves. Tiles are fetched in the order of a quadtree. A block that is complete is compressed into a nameless file, and
its half-size copy goes up a level. With tiles that divide a block, about one block a level is held; with others, also the blocks along the front. At the end the blocks are copied out in the COG's order.

`mosaic:16384x16384,seed=1 --max-rounds 1`, six threads, at 453091c:

| OUT | Seconds | Core-seconds | Peak MiB | Size |
|---|---|---|---|---|
| `.npy` | 28.2 | 130 | 513 | 268 MB |
| `.tif` | 28.2 | 133 | 512 | 33 MB |

The tests use `rio-cogeo`'s validator. Once, by hand, GDAL 3.6.2's own passed labels, marginals, confidence and a piece with `--full-check=yes`. We have not written 4 GB;
the BigTIFF branch passed all of `tests/maps` once with its threshold set to 4 bytes.

## Pieces, by the nodes

| Option | Why, or why not |
|---|---|
| A last round of the `Program` that writes | Recovery for free, but a round must be a pure function, and OUT would be part of the job, so `fetch` could not choose another |
| The leader deals the pieces | New state in the protocol, for work that can simply be asked for again |
| **The client deals them over HTTP** | Chosen. A piece is the same bytes whoever writes it, and appears in one step. The client retries, writes what no node can, and publishes last. It must stay until then; `fetch` starts again if it does not |

A node might have the same path, or the same bucket name at another endpoint, and report success for pieces that the client will never see. So the client first writes a marker for its attempt, and a node writes only while it sees that.
The marker also stops a node that was frozen and wakes after the result has been published, though not a request that it had already begun. For a VRT that does no harm, since each attempt has a folder of its own.
A Zarr store on S3 has none, so there such a request could in principle land in a later result of the same name.

`tests/cluster/test_maps.py` holds five nodes in the middle of their pieces, kills one and freezes another. We have not measured how the writing scales.

## Zarr 2, and the CRS

GDAL 3.10 cannot open what zarr writes as version 3, so we write version 2. A GeoTIFF gives its CRS as keys, and a VRT or Zarr as text. From text to keys there is always a way: the EPSG code, or the citation that GDAL itself uses.
The other way takes a database of projections unless there is a code. We refuse that case before any work, rather than write a map that has lost its place.

# Polygons as sums of corners
<!-- Data in and out: How to trace a country's polygons on many threads, and count its hectares -->

## The problem

`polygons` had GDAL trace windows of 2,048 pixels through rasterio, and joined the pieces at their sides with GEOS's `union_all`. `areas` and `sample` counted with NumPy. All three ran on one core.
163 megapixels took 31 s to trace and 3 s to count, so the United States at 1 m would take 16 days and 2 days. Its 3.7 TB of polygons would have had to go into one GeoPackage.

The polygons must be valid, give the map back, and be the same however the work is split. The memory must not follow the size of the map.

## The options

Only the first and the last were built. The others were dropped on paper, for the reasons given.

| How fragments are joined | What is wrong with it |
|---|---|
| The union of polygons, by GEOS | A general overlay in floats, for shapes whose edges are whole numbers. It leaves a vertex wherever a border crosses a window's side, so the result shows the split |
| Chains of edges, traced with a halo and linked end to end | Where two pixels of one class meet across a diagonal, the valid turn depends on whether they are one patch, which may be known only a thousand pieces later. So rings have to be split again at the end. A halo reads the neighbours' blocks, and a huge patch cannot be cut without inventing edges |
| **Corners with weights** | Each joined patch has to be sorted once |

A set of pixels is its indicator function I. Its *corners* are where the mixed difference I(SE) - I(SW) - I(NE) + I(NW) is not 0. That is linear, so the union of fragments is the concatenation of their corners, and the corners along a piece's side cancel by themselves.
Sorted corners pair up into edges, along each row and each column. This removes three cases at once:

- Rings are built only once a patch is whole. Every saddle is then one of the patch with itself, and the turn is always the same.
- The rings, their order and their first vertices follow from the sorted corners, and so not from the split.
- An unfinished patch is a bag of 8-byte numbers. It can go to a disk, or be finished as it is when it grows too large.

| Who joins | What is wrong with it |
|---|---|
| A tree of joins, each by the thread that finishes the second half | The last joins finish the largest patches, on one thread. Putting the output in a fixed order needs numbers for the tree's nodes |
| **One thread that takes the pieces in Z-order** | It is serial. But it reads only the rims, and hands finished patches back to the other threads |

Z-order keeps each row group and each file compact on the ground, so a reader with a bounding box skips most of them. Row groups end by their number of corners, and files by their bytes, so even the files' bytes do not depend on the threads.

**Hectares stay with PROJ.** The rules for a pixel's area on the ground are in `_ground.py`, and are tested on many projections. A port to a Rust library would be a second copy with other answers. So the engine takes one number where pixels are alike, and otherwise asks Python for a lattice, which mostly serves 256 pieces. The price is that these commands stay in the Python package, and begin with its imports.

**Parquet is written by the `parquet` crate,** without Arrow. Each row group is compressed on any thread, and the one writer only appends bytes. pyarrow would have been a large new dependency for every user. It is now one of the tests alone, as a reader that shares no code with the writer.

**Zones are filled by scanlines in the engine.** Burning them into a raster first would take GDAL and one core again, and could not let zones overlap. Both zones along a border compute its crossings from the same ordered ends, so they share no pixel and leave none out.

**A published map's areas come from its index,** which has each class's pixels and centroid in each square. The pixel at the centroid stands for all, which is exact where sizes are linear. So `_recorded.py` asks for finer squares until they are so to within 0.001%, and otherwise the pixels are read.

## Figures

The first two tables are from `benches/polygons.py`, in the `quick` profile, on a machine of 32 cores with a load of about 90. So only CPU time means much. It includes about 1.5 s for starting Python, of which 0.7 s are OpenBLAS's threads, which spin when NumPy is imported.
The map has five classes, 465 patches and 79,000 vertices in a megapixel.

| 160 megapixels | CPU seconds | MiB | Output |
|---|---|---|---|
| `gdal_polygonize` 3.6 | 74.9 | 723 | 222 MB |
| `polygons` to a GeoPackage, 1 thread | 5.0 | 468 | 223 MB |
| `polygons` to GeoParquet, 1 thread | 3.9 | 234 | 41 MB |
| `gdalinfo -hist` | 0.8 | 205 | |
| `areas` | 1.8 | 84 | |
| `diff` with polygons | 6.2 | 166 | 38 MB |
| `sample` | 3.1 | 200 | |

| CPU seconds, 4 threads | `polygons` | `areas` |
|---|---|---|
| 400 megapixels of uint16 | 8.3 | 3.0 |
| In strips, with LZW | 9.8 | 4.0 |
| On a grid of degrees | 7.5 | 3.0 |
| With 180 classes, and four times the output | 22.5 | 3.4 |
| 100 megapixels of the network's speckle | 3.6 | 1.8 |

The same map, in release builds on an idle machine of 32 cores, three times each and in turn with the Python code that this replaces:

| | Seconds | CPU seconds | MiB |
|---|---|---|---|
| 64 megapixels to a GeoPackage, before | 15.2, 15.8, 18.8 | 18.4 to 21.7 | 581 |
| The same now, 32 threads | 1.2, 1.2, 1.4 | 5.3 to 6.7 | 658 |
| `areas` of 400 megapixels, before | 2.8, 2.9, 3.4 | 6.1 to 6.6 | 178 |
| The same now, 32 threads | 0.5, 0.6, 0.6 | 5.9 to 6.1 | 244 |
| 400 megapixels to GeoParquet, 1 thread | 4.1, 4.2, 4.5 | 7.7 to 8.0 | 323 |
| 8 threads | 1.2, 1.3, 1.4 | 8.6 to 9.1 | 614 |
| 4,000 megapixels to GeoParquet, 1 thread | 38.1, 38.5, 40.6 | 43 to 47 | 354 |
| 8 threads | 6.8, 6.8, 7.9 | 50 to 59 | 766 |
| 32 threads | 3.7, 3.7, 3.8 | 71 to 75 | 1,842 |
| `areas` of 4,000 megapixels, 1 thread | 7.9, 8.5, 8.7 | 12 to 13 | 90 |
| 8 threads | 1.7, 2.1, 2.1 | 15 to 17 | 163 |
| 32 threads | 1.7, 2.0, 2.1 | 24 to 25 | 302 |

**Eight threads are 5.6 times as fast as one, and the target was 7.** They keep about seven cores busy, and take a sixth more CPU time than one. Neither cause was found. The suspects are a patch of a million vertices at the head of the queue of tables (`TABLES_PER_THREAD`), the last file's sync, and cores that are shared.
`areas` gains nothing beyond 8 threads. The suspects there are the block cache's lock, which each stripe of 32 rows takes, and the hand-over from the threads that read ahead.

On the idle machine, OpenBLAS's spinning took 3.3 of each run's CPU seconds above. `_startup.py` has ended that for the command since.

**The roofline.** A pixel must be inflated, at about 0.7 ns, and each vertex is 16 bytes of WKB that zstd takes about 80 ns to compress. On the loaded machine that is 7 ns for a pixel of this map, against the 15 that it takes. On the idle one it takes 10. In a profile zstd has a third of the time, tracing a sixth, finding runs 7%, rings 8% and sorting 3%.
At 10 ns a pixel, 8 terapixels take 22 core-hours, or 0.006 cents a gigapixel.

**A wrong guess.** Asking of each piece whether it has data seemed cheap enough. In a frame of 8 terapixels with 250 megapixels of data it took 45 CPU seconds, for 8 million tasks. Whole squares without files are now passed over, and tracing that frame takes 7 s. The first attempt left rims waiting for pieces that never came, which the assertion at the end of the joiner caught.

## What is left

The first two have been [built since](polygons-on-a-cluster.md), and `sample` now uses the index.

- **`--cluster`.** A piece's task is already a pure function, and its rims are small. But a job's outputs pass through its log and its client, which a country's 2 TB of Parquet should not. Each node would have to take a large square, write that square's files to the store, and hand on only its unfinished patches. The rule for cutting a huge patch must then follow the squares, and the lattices must travel with the job.
- **A folder in a store.** There is no rename there, so it needs the log of versions, with the files as its parts.
- **`sample` and `--zones` do not use the index yet.** `sample` counts the whole map once, on all threads, and then reads only its points' pieces. To draw the same points with an index as without, it must number pixels in Z-order, and the index's squares must hold exactly their own pixels. Zones could take the counts of the squares that lie wholly inside them.
- **`sheets`** has GDAL write each sheet from NumPy, at about 30 ns a pixel. It should use the engine's writer of COGs, and one commit for all sheets.
- **Starting Python** takes 0.4 s of wall time at best, which hides the gain of more threads on maps below a few gigapixels.
- **Memory.** The corners of unfinished patches go to the disk, but about 200 bytes stay for each patch along the pieces that are yet to come. That follows the map's side, and not its area. `sample` keeps 16 bytes for each class in each 4 megapixels.

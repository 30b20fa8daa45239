# A yardstick for reading
<!-- Data in and out: How to serve a country in any archive's layout without storing it, and what each layout costs -->

## The problem

Our largest benchmark read one layout, our own. Archives that were built after real programmes' cost up to 36 times as much, but they were small, and each had other values.
To rebuild reading we need the same values in every layout, at any size. Eight terapixels take 28 to 107 TB with only five classes, so they cannot be stored.

## The decision

`tools/store.py --layout` puts each object together while it is read, with `tools/archives/`. The watershed has 136 distinct pieces. Each is encoded once, when the store starts, and a file is a header and a sequence of them.
Even a TIFF's tables are made a row at a time: one class of a country has 51 million blocks, and its tables take 600 MB. COGs have GDAL's eight bytes between their blocks, which a reader that joins ranges must step over.

Blocks off the grid were the hard case, since each straddles four pieces, and a header must know its length.

| Option | Outcome |
|---|---|
| Prepare every such block | There are up to 136⁴. Not tried |
| Compress a block when it is asked for | A block of 180 classes has 47 MB, and a listing needs every length. Not tried |
| Shift only the rows | A tile would need two blocks, where a real one needs four. Not tried |
| **Compress each half of each row by itself, and join these** | Any sequence of them is valid Deflate. Lengths and checksums come from tables |

That has a price. In a town's piece and a country's, the blocks were 1.02 and 1.04 times as large as zlib's with 180 classes, but 1.14 and 1.65 times with five. So judge the speed of decoding on many classes.

## Where it differs from real archives

- No file has overviews, and the frame has one CRS. All files off the grid have the same shift, but for those of the first row and column.
- The 16 bits are widened bytes, so they compress better than a network's own. They differ from the bytes, so `lzw16` is checked against `zarr16`.
- The 16 and 56 classes merge neighbours among the 180.
- `predict` has no chunks without data, as if it had been given an area of interest, and keeps the pool's zstd of level 3.
- A mosaic is named by a pattern. It has a VRT too, which for a country with 180 classes is over 10 GB long.
- Slow requests are drawn in the order of their arrival, so a seed does not fix which block is late. A repeated request has a new chance.

## The baseline

`benches/layouts.py DIR --seed 1 --threads 2`, once each, before any work on reading. **The machine was overloaded 3 to 15 times. The times and their ratios are unreliable, and the cents are rough.** The counts are firmer, though they too depend on timing.
These sizes are small, so the fixed requests of a job swell every figure for a gigapixel. Compare them only with runs of the same arguments. The cents count processor time and requests. All digests agreed.

With `--classes 180 --size 2048x2048 --file-blocks 2`, which has 3.0 megapixels with data:

| Layout | Stored MiB | Reads | Reads a Gpx | Bytes over stored | Time over a disk's | Cents a Gpx |
|---|---|---|---|---|---|---|
| `predict` | 19 | 164 | 54,000 | 1.43 | 1.5 | 4.7 |
| `shards` | 19 | 94 | 31,000 | 1.57 | 1.1 | 2.0 |
| `cogs` | 27 | 180 | 59,000 | 1.38 | 1.5 | 3.3 |
| `lzw16` | 77 | 221 | 73,000 | 1.37 | 1.3 | 6.2 |
| `zarr16` | 24 | 172 | 57,000 | 1.58 | 1.2 | 5.8 |
| `stack` | 18 | 2,138 | 705,000 | 2.26 | 1.5 | 33 |
| `offgrid` | 74 | 244 | 80,000 | 1.30 | 1.0 | 4.8 |
| `strips` | 732 | 1,196 | 394,000 | 1.13 | Not run | 17 |

With `--classes 5 --size 6144x6144 --file-blocks 6`, which has 23.5 megapixels:

| Layout | Stored MiB | Reads | Reads a Gpx | Bytes over stored | Time over a disk's | Cents a Gpx |
|---|---|---|---|---|---|---|
| `predict` | 82 | 425 | 18,100 | 1.37 | 1.9 | 1.6 |
| `shards` | 82 | 331 | 14,100 | 1.38 | 1.3 | 0.75 |
| `cogs` | 83 | 482 | 20,500 | 1.36 | 1.8 | 1.0 |
| `lzw16` | 144 | 555 | 23,600 | 1.32 | 1.2 | 1.2 |
| `zarr16` | 90 | 425 | 18,100 | 1.34 | 1.8 | 1.6 |
| `stack` | 78 | 1,070 | 45,500 | 1.39 | 1.2 | 2.1 |
| `offgrid` | 128 | 588 | 25,000 | 1.24 | 2.5 | 1.3 |
| `strips` | 288 | 339 | 14,400 | 1.09 | 10.3 | 0.77 |

With `--classes 5 --size 16384x16384 --threads 4`, which has 163 megapixels in files of the layouts' own sizes, `shards` took 10,200 reads a gigapixel and `cogs` 15,500. They read 1.23 and 1.24 times their bytes.

## The store's own ceiling

In those jobs the store used at most 4% of a core. `benches/layouts.py DIR --seed 1 --size 3072x3072 --ceiling` gives what it serves in a second of processor time, with 180 classes:

| | `predict` | `shards` | `cogs` | `lzw16` | `stack` | `offgrid` | `strips` |
|---|---|---|---|---|---|---|---|
| Requests of 16 kB | 6,500 | 10,000 | 6,800 | 9,800 | 6,200 | 4,200 | 6,900 |
| MB, in ranges of up to 4 MB | 2,600 | 2,300 | 2,000 | 2,100 | 860 | 2,000 | 1,100 |

At that size the store's caches hold every block off the grid, and a country's will be slower.
**One process is too few for 5,500 requests a second, so give a fleet `--processes 4` or more.** On the overloaded machine two processes reached only 3,300, with a median delay of 303 ms.
Four answered 9,200 a second from 1,200 connections with a median of 109 ms. They admitted 37,380 requests in 5.8 s, which is the limit and its burst, and 530 of 53,517 were slow.

At 2899968 x 4599808 pixels with five classes, drawing the watershed took 83 s of processor time, and a layout 2 to 73 s more, in 1.3 GiB. GDAL read the right pixels from far within each of the five layouts of GeoTIFFs. No job has run at that size.

# Reading rasters whose blocks are not our tiles
<!-- Data in and out: What to do when a file's blocks are not our tiles -->

The solver reads a tile of 256 x 256 in patches of 16 x 128, in every round in which it is awake, and reads strips of its neighbours too. A file's
unit is something else. rasterio's default is strips across the whole width, so a compressed strip of a raster 16,384 wide belongs to 64 tiles.
A COG's block of 512 x 512 with 180 float bands is 180 MiB.

## Where decoded blocks go

| Option | Why, or why not |
|---|---|
| A cache in memory, counted by `Needs` | What we were asked for. To be of use for strips it must hold several whole bands of rows, and for that COG four blocks a thread: 720 MiB, more than a small node has |
| Convert the input once, beforehand | One machine would read all of it before the cluster could start |
| **Nameless files in `TMPDIR`, first in, first out** | Chosen. A block is decoded once and then read like a `.npy` file. The page cache is the tier in memory, and gives way by itself. `Needs` counts only the block that a thread is decoding |

We did not build the cache in memory, but `SEAMLINE_SCRATCH` makes ours as small as that one would be. Deflate strips, 1,024 x 16,384 x 10 floats, where a band of 256 rows is 160 MiB; four threads, at 1c787af:

| Room for decoded blocks | Core-seconds |
|---|---|
| The default | 6.8 |
| 256 MiB | stopped after 193 |
| 128 MiB | stopped after 196 |

The cliff is still there, only 64 times further out. Uncompressed files with their bands together skip all this and are read where they lie.

The first version held a block three times: as read, as decoded, and with its bands interleaved. With 180 planar bands that cost 2.2 times what `.npy` does, and missed the bar of 2 that we had set.
We had expected the transposition to be the cost. `perf` gave it 10%, and 37% to the kernel's clearing of fresh pages. Now a block is interleaved a few rows at a time on its way to the file, and four bands at once
(0.95 ns a value against 1.77, in isolation). The next run gave 1.8. Both are single runs on a busy machine. The table is in [docs/rasters.md](../docs/rasters.md).

## Libraries

| | |
|---|---|
| `async-tiff` | The plan. It fetches tiles only, so strips would have needed `tiff` as a second reader |
| `tiff` | One `&mut` decoder for a file, so every thread would parse the headers again. No LERC |
| **`tiff-reader`** | Chosen: strips and tiles, LERC, JPEG and WebP, any byte source, and budgets against hostile files. It is young and has one author, so GDAL writes every file in our tests. Its window reader fetches one chunk at a time and its zstd is in pure Rust, so for the plain compressions we fetch the chunks and call the decompressors ourselves |
| `zarrs`, `object_store`, `roxmltree` | As planned. `zarrs` raised our least Rust to 1.91, and half floats in `tiff-reader` hold `half` at 2.4 |

## What the tests found

- `object_store` resumes a file that is cut off, but not a complaint: a 404 whose body broke off failed the job. The proxy in `tests/maps/test_stores.py` found it. Short answers are now taken whole inside the retry loop.
- It also follows any redirect, which would lead a node out of its allowed hosts, so it gets our own HTTP client. And S3's complaints quote the key's name, so only their code is shown.
- Until now all bad input was found before a job began. A damaged block is found in a round, and the job then showed as *paused* for an instant before it failed. One process takes a pause for the end, and exited 1 in place of 2.
  The leader no longer reports a pause for a job whose failure it is about to commit.

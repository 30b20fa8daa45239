# Decoding at the codec's speed
<!-- Data in and out: Where the time between a codec and the solver's planes went, in programmes' own layouts -->

## The problem

The same 180 classes cost up to 15 times as much processor time in one layout as in another. We profiled the yardstick's layouts at 4096 x 4096, which has 11 megapixels with data, in files of 2048 pixels, on one thread. In none was the codec the largest part.

| Layout | What took the time | Change |
|---|---|---|
| A stack of 180 files | Each file's band was made floats, and written into every 180th place of the pixels. These were made bytes again, and turned back into bands | The files hand over their bands one after the other, as a Zarr's chunks do |
| Pixels of 180 bytes | A third went to finding holes, by a table and byte by byte. Then all 180 bands were turned into planes, and most were dropped as empty | A pixel is compared with a hole by `memcmp`. A square's labels are looked at 16 at a time, and only those that it has are turned |
| Overlapping files | Wherever the top file had a hole, all files were painted as floats, and once more for each layer beneath a blank. Blocks that overlapped were converted twice | Files are laid from the top down in their own type, and only where pixels are still open. Blocks are cut at the edges of higher files |
| 16 bits with LZW | The codec had 17%, holes 15%, and turning floats into bands 14% | Our own LZW. Values are turned while they have 16 bits |

These are the whole job's processor seconds, in single runs of the `quick` profile on an overloaded machine. The digests did not change. The same values in Zarr shards took 8.7 s, nearly all of it in the solver.

| Layout | Before | First changes | With vectors mended, and 16 bits turned | In the codec | Over shards and the codec |
|---|---|---|---|---|---|
| Stack, Deflate | 128.8 | 12.7 | 13.7 | 2.6 | 1.2 times |
| COGs, zstd | 17.4 | 13.7 | 11.9 | 2.1 | 1.1 times |
| Overlapping COGs off the grid, Deflate | 25.2 | 16.3 | 14.5 | 3.4 | 1.2 times |
| Overlapping tiles of 16 bits, LZW | 58.7 | 44.8 | 42.0 | 3.8 | 3.4 times |
| Strips, not compressed | Not run | 17.9, while they were read twice | 7.4 for half the area | 0 | About 1.7 times |

The last column counts the shards' own zstd as the solver's, which flatters it a little.

## LZW

`weezl`, which the TIFF library uses, can stop anywhere, so it must put each string together from its table. We have a block's whole output, in which each string stands already, so a code is one copy. That is 50 lines of safe Rust. It took 1,387 samples where `weezl` and the library's copies took over 5,100. The yardstick's 16 bits have long strings, so expect less on noise.

## Wrong guesses

We wrote two loops over fixed arrays of 16 and 32 bytes and trusted the compiler to make vectors of them. It made scalar code of both, which took 30% of the job. An integer of 128 bits and `memcmp` leave it no choice.

## What is left

- **Whole numbers of 16 bits become dense floats:** 720 bytes a pixel with 180 classes, each with a logarithm, though nearly all hold the file's least value. Planes of 16 bits with a table, in which that value is absent as 0 is among bytes, would make them about as cheap as bytes. That is a new kind of `planes::Values`.
- A TIFF's block is decoded whole, which is 47 MB with 180 bytes a pixel, and then read again from memory. Zstd could be streamed, as it is for a Zarr.
- A class's block that is absent costs nothing. One that is stored as compressed zeros is still inflated and scanned. To recognise it would be to cache by content.
- A stack of which `--bands` takes some is still painted.

# M28. Rasters that had fitted were refused for memory

**How it showed.** Since [M15](M15-the-gap-of-a-raster.md), rasters of 24 and 40 classes no longer fitted into 128 MiB, and two tests had been given more.

**The cause.** Messages have 32 bits instead of 16, which is 4 bytes more for each score of a tile.

**The fix.** A thread needs less elsewhere.

- A minimum cut takes its memory at once, and not by doubling, which saves 3.5 MiB.
- A block's scores take their memory only after the block has been decoded, so they share it with the block as it is stored.
- One neighbouring cell is sure of room in the cache, instead of two. Any memory that is spare still goes to the cache.

**The tests.** `maps/test_mosaics.py` and `python/test_lazy.py`, with their limits of 128 MiB as they were. The second holds the process's real peak against that limit. `workspace.rs` weighs the cut.

**The cost.** A job with no memory to spare may decode some blocks more often.
The savings do not grow as fast as the messages do: with 180 classes of bytes, a thread still needs about 45 MiB more than before M15. Such a job runs fewer tiles at once, and is refused only if a single one does not fit.

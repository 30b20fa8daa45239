# U301. A forked worker hung on a JPEG or a Zarr

**Found by** the fixer of the hang of a process that is forked during a call, while looking for state that our libraries keep.

**How it showed.** A process read a JPEG, a TIFF with JPEG inside, or a Zarr with a chunk for each band. It then forked, with no call under way. The child's first read of such a file never returned, in every try.

**The cause.** Those decoders hand work to `rayon`'s global pool, whose threads a child does not have. We ask for `jpeg-decoder` without that, but `tiff-reader` turns it on.

**The fix.** A forked process calls them inside a pool of its own. To make the calling thread a pool of one would be simpler, but `rayon` leaks such a pool, and each call has new threads.

**Test.** `test_a_forked_worker_decodes_what_takes_a_pool_of_threads`.

**Cost.** In a forked process each such block passes to another thread and back. That was not measured.

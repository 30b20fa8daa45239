# F44. A late writer moved a later Zarr aside

**How it showed.** The writer of a first `.zarr` on a disk was frozen just before its rename, and a later one published. The first then moved that map aside, failed, and put it back. Readers found no map in between, and none until the next writer if it was killed there.

**Cause.** Any failure to exchange the two folders led to the two-step way, which is meant for file systems that cannot exchange names.

**Fix.** If there was nothing to exchange with, one plain rename follows, which fails for a writer that has been revoked.
Where names cannot be exchanged, as on NFS, every replacement has such a gap, and a late writer could still open one. That was [F47](F47-a-late-zarr-on-nfs.md), which is fixed too.

**Test.** `test_a_late_writer_of_a_first_zarr_never_moves_the_later_one_aside` in `tests/maps/test_overtaken_writers.py`.

**Cost.** None.

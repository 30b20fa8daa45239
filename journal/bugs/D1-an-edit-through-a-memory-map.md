# An array that was edited through a memory map got the answer for its old values

A reviewer of the core labeled a `.npy` with `--state`, changed 2,000 pixels through the map that had filled it, and gave the command again. It ended with 0 and the old labels. A key, an update and a resumed `predict` know a file in the same way.

**Cause.** A file's version was its size, its time and 16 pages. Linux moves the time only when a clean page of a map is written, and a page stays dirty for about 30 s.

**Fix.** `Fingerprint::take` first writes the file's dirty pages back, so that any later write moves its time. So does the listing of an uncompressed Zarr. On tmpfs no page is ever clean, so there the fingerprint has a digest of the whole file. Warm starts, UAI files and Python's arrays were known by their content already.

The stamp of an uncompressed Zarr's chunk on tmpfs covers its bytes too, and a reader compares them when it first opens the chunk. An edit that is made on tmpfs while a job runs, to pixels that it reads only once, still passes in that job.

**Tests.** `test_an_edit_through_a_memory_map_is_noticed`.

**Cost.** A job waits for the disk if its input has only just been written. A file on tmpfs is read whole each time that it is opened, and a raster there has another version than its copy on a disk.

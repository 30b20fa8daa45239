# F67. A node whose memory for opening files was taken refused a job for good

**How it showed.** While another user's large legend was being read, a job that was to replace its user's own `.vrt` or `.zarr` got 422, which ends the program.

**Cause.** The check reads the old map's index or metadata, for a `.vrt` since [F65](F65-a-map-corrected-by-hand.md). A lack of memory for that counted as an unreadable file, and so it did for any input.
[K47](K47-a-long-list-of-inputs.md) had mended that only for the list of a mosaic's files.

**Fix.** A check that has failed for want of that memory gets 503 if others still hold more than an eighth of it, so the program asks again. One that fills the memory all but by itself is refused as before, since it would be repeated for ever.

**Test.** `test_a_node_whose_memory_for_opening_files_is_taken_refuses_no_nightly_job_for_good` in `tests/cluster/test_greed.py`.

**Cost.** An input that is too large is refused only once the node is less busy.

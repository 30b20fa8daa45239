# RD18 and KN9. A change after the last read does not end the job

**Found by** a tester of reading. It is open, and `test_a_chunk_that_is_replaced_after_it_was_read_ends_the_job` is expected to fail.

**How it shows.** A chunk is replaced after the job has read it. The job exits with 0, and its map is that of the input as it was submitted. No mixture of versions was seen. KN9 is an edit on tmpfs through a memory map, which moves no time and so can give one.

**Cause.** A file is compared only when it is read.

**What a fix needs.** We read the code for a last comparison before the commit, and built none.

| Way | What stands against it |
|---|---|
| Make the manifest again with `manifest_now`, and compare | It fits a Zarr. But a pattern may match further files by then, which is harmless, and a catalogue's mosaics cannot be described from their place |
| Open each pinned file of a mosaic again | It is exact, and costs the requests of a second description |
| Look for files that were written since the submission | It goes by clocks, and would end a job on a window for an edit far from that |

So each format needs its own comparison. It should begin when the job ends and run beside the painting, in the command and in a detached job's publisher, and never for `fetch`. For an array on tmpfs, opening it again compares its bytes, which would also end KN9.

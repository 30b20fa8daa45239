# R82. Over a thin link, lost copies of an upload were never made again

**How it showed.** A tester of the core gave three nodes links of 3 Mbit/s, and emptied one's disk. In five minutes that node was sent 116 MiB, and kept one blob of twelve.

**The cause.** A node waited 12 s for a blob, then asked for the next, and kept only the one that it had last asked for. So each came too late.

**The fix.** A blob that was asked for is kept however late it comes, up to half an hour. While large messages keep coming from its source, the node waits up to a minute before it asks for the next.

**Test.** `a_blob_that_comes_after_the_next_was_asked_for_is_kept` in `log/blobs.rs`.

**The cost.** If a request for a blob is lost while its source is busy with other things, repairs on that node stand still for a minute, and not for 12 s.

# R8. Nodes confirmed an upload that they did not have

**How it showed.** The files of an upload were deleted under running nodes. A second upload was confirmed, nothing was written, and the job paused for ever. A node that had lost such a file could never leave.

**The cause.** A node confirmed a blob from memory, and ignored a failed read. A sync that ended after a blob's removal also put the blob back into memory.

**The fix.** A node reads and checks a blob each time before it confirms it. A missing one is written again. A node that leaves lets go of an unreadable blob once a majority of its replicas have shown that they have it.

**Tests.** `test_keeping`: an upload that is confirmed; a node that has lost a file. The simulator's `VanishedUploads` and `Departures`, and `confirming_an_upload_without_reading_it_is_caught`.

**The cost.** A repeated upload reads each blob on each replica.

# U1. A Python result held another job's labels or weights

**Found by** a tester of clients.

**How it showed.** After a change of folder during the call, or beside another writer, a result had other content under its own digest.

**The cause.** Python took the file's path and stamp only after the call had returned.

**The fix.** The commit gives the absolute path, and the stamp of the file that it still has open. A result reads only that version, or raises `Failed`.

**Test.** `test_a_result_is_never_that_of_a_writer_who_came_before_the_call_returned`.

**Cost.** The log of a raster on a disk is read once more. Where a plain file is published by copying, as on NFS, it is compared with that copy.

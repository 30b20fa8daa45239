# K16, K17. Two fixes went past limits that were promised

**How it showed.** After the fix of K9, a node took copies of small jobs up to 29/32 of its `--disk`. Promise 63 says seven eighths (K16).
After the fix of S16, one user could take eight ninths of the room for uploads. Promise 80 says half (K17).

**The cause.** The room for small jobs was added above the limit. The share of uploads was chosen to pass a test that asked for more than the promise allows.

**The fix.** Small jobs stop at seven eighths, and all others a thirty-second sooner. One user's uploads stop at half of the room.

**The tests.** The one in `storage/room.rs`, and `test_greed.py::test_uploads_leave_the_disk_to_jobs`.

**The cost.** A job that is not small has 27/32 of each disk, in place of 28/32. One user's uploads have three eighths of the disk that jobs leave, where 0.2 gave them three quarters.
A larger input needs more `--disk`, or a root from which the nodes read it.

**A test that changed.** `test_uploads_leave_the_disk_to_jobs` demanded that one user gets more than half of the *disk*, which promise 80 forbids.
It now demands that of two users together, and that neither gets more than half of the room. So the room is still filled before the test looks for harm.

The uploaded case of `test_a_job_that_outgrows_the_disk_keeps_to_it_and_pauses_alone` uploads a little over 18 MiB, which half of the room on a disk of 48 MiB rightly refuses. Its disk is now 52 MiB, so that the upload still only just fits.
The job must still outgrow the disk and keep to it, and the test still fails at 80336a2.

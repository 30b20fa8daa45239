# R51. One unreadable file kept the results of every forgotten job

**How it showed.** Since [R49](R49-the-upload-of-an-unreadable-job.md), a node with a segment that has been unreadable ever since a recovery kept the results of all jobs that were forgotten, even new ones. It went on taking copies, so its disk filled, `forget` freed nothing, and it could not leave.
Seed 20270350585 showed it with a file that was removed while its node ran.

**The cause.** Any result under a forgotten id was taken for that of a rival whose ledger might be in the segment, even if the node had read that segment at its start.

**The fix.** Only a segment that was set aside during the start can hold an unknown job (`Storage::has_unread_segment`). Beside one, the node still frees most results. A job's mark names its submission, and so does a result. If they are the same, the result is no rival's and goes. The others stay, but no longer keep the node from leaving. Its disk is then kept, as in [A35](A35-a-rival-without-its-ledger.md).

**The tests.** `a_segment_that_fails_after_the_start_keeps_no_upload` and `a_segment_that_cannot_be_read_keeps_no_result_of_a_job_that_is_known_to_be_forgotten`, in the simulator.

**The cost.** None.

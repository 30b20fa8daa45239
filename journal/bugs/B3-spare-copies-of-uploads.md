# B3: spare copies of uploads stayed

**Found by** a tester of disks.

**How it showed.** With five disks 55% full, 20 s without two nodes paused every later job for good.

**The cause.** Nothing removed a blob that a job named, and repairs could fill more of a disk than any job.

**The fix.** A node sheds a spare copy once enough others have just read theirs. A repair leaves room for small jobs, unless the blob has less than a majority of its copies. It is part of [one account of room](../one-account-of-room.md), which gives the costs.

**The test** is `spare_copies_of_an_upload_go_when_nodes_are_back`.

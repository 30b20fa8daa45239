# K15. The marks of forgotten jobs filled the room for records

**How it showed.** Each forgotten job left a mark of 2 KB on every node, for ever. Nodes of 256 MiB refused new jobs after about 35,000 forgotten ones, and `forget` was no way out.

**The cause.** A mark was a whole ledger, with an entry in every table that lists jobs. Without it, a node that was away, or an old disk, brings the job back, and a late repeat of its submission starts it again.

**The fix.** Once 32 marks are loose, the leader packs them into a *page* of up to 640 (`job::marks`). A page is itself the mark of a job that never was. So it is committed, mirrored, checked against an old etcd and merged in a recovery by the code that does so for any mark.
The leader deletes the loose marks only when etcd has the page, and a node only when its disk has. Whoever gets a page forgets every job that it names, but [not a rival](K23-a-page-and-a-rival.md). Nothing is approximate, and nothing expires.

**What is left, and why.** A forgotten job still counts for 75 bytes of memory and 25 of etcd, where it took 2,048 and 128. By that count nodes of 256 MiB have room for about a million, and large ones for nine million, which is twenty-five years of a thousand jobs a day.
No fixed amount can do. A key is the user's own text, and must never start a second job. So the cluster must tell every key that was used from every other, and that takes some bits for each.
Dropping old marks would let a key start a second job, and a filter of a fixed size would in the end refuse every new key.

**The tests.** `test_budget.py::test_jobs_that_are_forgotten_give_all_their_room_back_at_once`. In the simulator, `staged/marks.rs` brings an old disk, a recovery, a latecomer and an old etcd to a page, and every seed packs its marks.

**The cost.** A job's fate has a new field, on the wire and on disk. Every 32nd `forget` writes up to 16 KB more. A submission looks its key up in each page.

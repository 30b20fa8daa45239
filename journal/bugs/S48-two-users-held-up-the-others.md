# S48. Two users could hold up everybody's uploads, downloads and slow checks

**How it showed.** The page on security admitted it, after [S37](S37-two-users-kept-the-operator-out.md), and we then staged it. Two users each began a large body and sent a byte a second.
Every upload and download of a third user got 503 for as long as they went on. So it did if they left answers unread, or sent large submissions that take hours to check. Their slow checks kept a third user's from ever beginning.

**The cause.** One user may take half of each of a node's limits, and nothing was ever taken back.

**The fix.** Users now take turns, and one who holds nothing goes first (`crates/node/src/quota/fair.rs`). If that user still has to wait, the node hangs up on as few other requests as make room.

- It picks only requests that have had their share for 3 s and wait for their client, or that have held memory for 8 s.
- It first picks what a user holds beyond their oldest request, and then the youngest. So the oldest always finishes, however slow its link. At first that did not hold, as [S56 and S57](S56-quick-users-starved-a-slow-one.md) showed.
- Of the slow checks it picks only a user's second.

Each user also has four places of their own in which an upload can wait for memory. Two more answers that have been made already, such as lists of jobs, may be sent when others hold all the memory.

A smaller share would only have raised the number of users that it takes. An allowance of memory for each user would have let the number of users decide a node's memory.

**What remains.** A node runs four slow checks, so a fifth user's waits while four others have one each. A check cannot be suspended, and nothing tells an endless one from a long one. If they took turns, none would finish.

**The tests.** Those that name this ID in `tests/cluster/test_greed.py` and in `crates/node/src/quota`. The threads that paint rasters follow the same rule, and have no test of their own.

**The cost.** On a node whose limit is used up, a slow client can lose a connection, and the program then repeats that request. A user's second slow check can lose its work so far, and as after any hang-up, the other work in the node's child may then begin again.
A node may hold two answers beyond its limit for them.

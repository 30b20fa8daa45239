# K1. Ended jobs made a takeover impossible

**How it showed.** With about 1,100 ended jobs of 526 KB each, no leader ever took over again.

**The cause.** A new leader read all of etcd in one operation, in pages of 2,000 keys of any size, and committed nothing meanwhile. After 4 s a rival deposed it, and began the same read.

**The fix.** `leader::load` reads one page at a time while the committer goes on with its signs of life. A page is compared with the new key `term`, which changes only with the leader. Headers over 16 KiB lie under `large/`, so no page has more than 2 MiB. A page that comes late is asked for again at half the size, with twice the patience.

**The test.** `test_budget.py::test_a_leader_takes_over_however_long_it_takes_to_read_etcd`.

**The cost.** etcd has a new key and a new prefix. A takeover makes one more round trip, and one for every 128 keys or two large headers. A leader that gets no page for 128 s resigns.

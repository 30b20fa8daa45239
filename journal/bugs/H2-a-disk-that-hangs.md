# H2, R3. A disk that hangs was never taken for failed

**How it showed.** With the file system under one or two nodes frozen, jobs stood still as `running`, with no reason.

**The cause.** Only an operation that failed counted as a disk error. The node's heartbeats went on, so it kept its shards and its copies.

**The fix.** A node whose disk has operations waiting, and has finished none for 20 s, reports a disk error until one returns. That covers every operation: logs, reads, spills and uploads.

**The tests.** `test_hangs.py`: two disks hang; a runner's disk hangs.

**The cost.** A disk that needs over 20 s for one operation has its copies made again elsewhere.

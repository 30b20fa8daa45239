# K2, A16, R21, S3. Records of jobs filled the nodes and etcd

**How it showed.** Ended jobs took nodes to 3.7 times their `--memory`. About 2,100 large descriptions, or one very long job, filled etcd for good: not even `forget` worked.

**The cause.** Jobs were counted, and their bytes were not. Nothing knew etcd's quota or its alarm.

**The fix.** `job::footprint` says what a ledger costs in memory and in etcd, and `leader::budget` holds the sum to [one room](../../docs/cluster.md#the-room-for-records), with half for each user. New jobs are refused at seven eighths of it, and running ones pause at the limit. Admission, placement and each node's allocator take the records' memory off what shards get. Nodes read etcd's quota from its metrics. If old revisions fill it all the same, any node that is refused compacts it (only the cluster's own), defragments it and clears the alarm.

Three nodes of 256 MiB were filled with 9,097 tiny jobs. Through a list, a takeover and a restart of all, the highest peak was 138 MiB.
A dry run admits `mosaic:200000x200000` on 28 nodes of 2400 MiB.

**The test.** `test_budget.py`: the tests of a cluster that is full of descriptions, of a small etcd, of old revisions, and of a job whose rounds would fill etcd.

**The cost.** On nodes of 256 MiB one user can keep about 4,400 tiny jobs, or 14 with descriptions of 1 MB. On any cluster all records together have 256 MiB of etcd.

**Not covered.** etcd's own log has [a limit of its own](K18-etcds-own-log.md). A quota that is lowered below what etcd already holds has to be raised again.

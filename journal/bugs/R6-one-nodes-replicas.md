# R6. One node's `--replicas` ruled the cluster

**How it showed.** A node with `--replicas 1` came to lead, and deleted two of every three copies.

**The cause.** Every count came from the node's own flag.

**The fix.** The number is in etcd, beside the leader's name, and every node goes by it. It rises when most machines ask for more, and falls only when all ask for less. They must be enough to save a round under the higher number.

**Tests.** `tests/cluster/test_replica_count.py`.

**The cost.** A change of the number takes one change of leader. The leader's key, the reports and the news each have one more field.

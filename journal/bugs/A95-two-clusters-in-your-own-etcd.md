# A95. A cluster with other credentials took over another's keys in your own etcd

**How it showed.** A tester of the operator's fixes started two clusters on one etcd, with different credentials and the default `--cluster-id`. The second's `cluster create` was dropped without a word, and its nodes adopted the first's identity.
While the first was down they led, and their operator could forget its jobs. The first then deleted a confirmed result.

**The cause.** A node with an empty disk adopts the identity that it finds. In the cluster's own etcd, TLS has shown by then that it belongs. Your own etcd shows nothing of the kind.

**The fix.** The transaction that founds the cluster, and each one that takes the lead, also writes a hash of the node's authority to the key `leader-credentials`.
A node that finds another hash there goes on only if its disk is of that cluster, which is how credentials get replaced. Otherwise it neither joins, creates nor recovers, and its answers name the remedies.
An order to create a cluster then stays, and the log says why it waits. If a node with the right credentials joins in spite of an order, its log says that too.

**The tests.** `tests/cluster/test_sharing_their_etcd.py`: a second cluster, a recovery onto another cluster's keys, and new credentials with and without a disk.

**The cost.** One more key. An etcd that lacks it is as open as before, until the next leader writes it. After new credentials, a node with an empty disk waits until a node that has them leads.
If every disk is gone as well, nothing tells the cluster from a stranger, and the operator must delete the key.

# D11. Every confirmed status was a write to etcd

**Who found it.** A reviewer of the core's design.

**How it showed.** A viewer who polled filled the history of the user's own etcd, which then refused every write.

**The cause.** An answer waits for a transaction, and each of those put the leader's key.

**The fix.** With nothing to write, the transaction compares that key and deletes one that does not exist. That goes through Raft, and makes no revision. A plain read was not used, since the protocol allows every read to be stale.

**The test.** `test_a_confirmed_status_adds_nothing_to_etcds_history`.

**The cost.** None.

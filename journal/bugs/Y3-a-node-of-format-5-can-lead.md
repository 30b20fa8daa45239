# Y3: a node of format 5 could lead an upgraded cluster

**Found by** a tester of the fixes.

**How it showed.** Five nodes of dbc47c72, of which one is off and has lost its vote. Upgrade the other four, start the fifth with the old program, and pause the leader for 7 s. The old node took the lead, and dropped the fields that it did not know, such as the cluster's store. Any new node that restarted meanwhile stayed out.

**Cause.** The format was marked in each folder, and not in etcd. So the old program saw no reason to hold back, and each new node had to guess from its neighbours whether the upgrade was over.

**Fix.** The leader's key records the format, once. A node uses only an etcd of its own format. The conversion sets the number when no older node answers, and from then on no node waits for an older one.

Formats 5 and 6 ignore that field, so the key stores the identity with its bits inverted. They take this etcd for another cluster's.

| Other ways to shut them out | Why not |
|---|---|
| A key that they cannot decode | They call that etcd empty, advise `cluster recover`, and would then split the cluster |
| A key that looks halted to them | The same |
| A decoy under the old field's name, and the identity under a new one | It works, but a stored value would no longer come out as it went in, which the test of formats demands |

**Tests.** `a_node_of_an_earlier_format_takes_this_etcd_for_another_clusters` and `test_a_node_of_an_earlier_format_is_shut_out_and_holds_up_nobody`. The steps above were repeated with the real old program. It never led in three pauses, its `cluster recover` changed nothing, and a restarted new node served.

**Cost.** The disk format is 7. An old node can still run a member of etcd, which only carries bytes.

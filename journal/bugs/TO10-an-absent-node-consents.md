# TO10. The restart of one node lowered the number of replicas

**Who found it.** A tester of the operator's tools.

**How it showed.** Two of three nodes had been given `--replicas 1`. While the third was down for eight seconds, the cluster went to one replica and deleted the other copies. One lost disk then lost a confirmed job.

**The cause.** The number was to fall once all nodes ask for less, but only those that were up were asked.

**The fix.** It falls only while every core member is up. The members are counted both in the view and in etcd, since no view outlasts a restart of all nodes. The finder proposed to keep the number of each member in the view. That would have needed a new field, and would have been lost with the view.

**Test.** `the_number_does_not_fall_while_a_node_that_asks_for_more_is_down` in the simulator.

**The cost.** A node that is gone for good without `drain` keeps the number up for an hour, until it is no member any more.

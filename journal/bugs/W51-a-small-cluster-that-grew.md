# W51: a small local cluster kept its few copies

**Found by** a reviewer who compared the documents with the promises.

**How it showed.** A cluster that began with one node and grew to five still kept one copy, so the loss of one machine lost uploads.

**The cause.** `cluster up` recorded its default for `--replicas` as if somebody had chosen it, and refused to change it.

**The fix.** The folder records that the number is low only for want of nodes. Its nodes then ask for as many replicas as there are core machines, up to three, and the usual vote raises the number. A later `cluster up` may raise any number. The folder of an earlier release does not say who chose its number, so it needs that step.

**Other ways.** If only new nodes asked for three, a cluster of two would need three more to be outvoted. To restart the old nodes would make `cluster add` a fault.

**The tests** are `test_a_local_cluster_that_has_grown_keeps_three_copies` and `test_what_two_nodes_held_gets_a_third_copy_on_an_added_one`.

**The cost.** Each rise takes a new leader. A cluster that has grown to three nodes pauses without one of them, like one that began with three.

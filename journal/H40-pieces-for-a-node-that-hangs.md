# H40. After a handover, the next leader can wait another 20 s, with no reason (open)

**How it showed.** In [the check of the promises](the-promise-checks.md), the outputs' folder hung for the leader alone. It handed over after 15 s, as H13's fix has it do. The next leader published a `.tif` and a map in a store within 2 s,
but took 21 s for two maps whose pieces the nodes store themselves. Those jobs stood still for 36 s and gave no reason, against promises 14 and 17. Their maps were right.

**The likely cause,** which is not proven. The new leader gives pieces to the old one, whose storage still hangs, and waits for them until a time limit. The 20 s after which a standstill is told begin again with each leader.

**The test.** `test_the_next_leader_does_not_wait_for_pieces_from_the_node_whose_output_hangs` in `tests/cluster/test_hangs.py` stages the fault and may fail, but it has not yet done so.
So far only the check shows the bug: `--faults hung_output_of_one --nodes 5`.

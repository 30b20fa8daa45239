# H41. A stream's first line has almost no margin (open)

**How it showed.** After [H35](H35-two-looks-at-one-token.md) was fixed, one first line in [the check of the promises](the-promise-checks.md) came after 1.003 s, as the cluster started again after a power cut. The machine had a load of 200 on 32 cores, but did not stall.

**The likely cause,** by reading. A request may wait 0.8 s for the leader. It then reads the users from the node's state machine, with no limit, and that is busy while a leader takes over.

**The test.** `test_every_stream_begins_within_a_second_while_the_cluster_starts_again` in `tests/cluster/test_waiting.py` may fail, but has not yet done so.

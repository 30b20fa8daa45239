# H60. A new leader's first line came 14 ms late (open)

**How it showed.** In [the check of the promises](the-promise-checks.md) at 0acdb7e4, with seed 803681, one first line of 28,995 took 1.014 s by the kernel's stamps. Promise 30 says 1 s.
The node had started 6 s before, after a power cut of all, and had taken the lead 0.2 s before the request. The machine had a load of over 200 on 32 cores. The stream then went on, and its job ended rightly.

**The cause,** as far as the record shows. It is the margin that [H41](H41-no-margin-for-the-first-line.md) left: a request may wait 0.8 s for the leader, so the node has 0.2 s to spare.
That wait ended 0.13 s into a stretch of 0.34 s in which the node sent nothing to any client. Then it answered several at once. Probes of the other nodes took 0.12 to 0.22 s at that time, and the canary did not oversleep.
A node with up to eight threads serves all connections on one. The record cannot tell whether that thread was busy or was not given a core.

**What is left to try.** A shorter `TOKEN_WAIT` and `SILENCE_MAX` would widen the margin, at the price of more answers of 503 and more `waiting` lines. No margin covers every delay in scheduling.

**The harm** is small. The program leaves a node only after 2.5 s of silence, but a client that goes by the documented second would try another node.

**The test.** `test_every_stream_begins_within_a_second_while_the_cluster_starts_again` in `tests/cluster/test_waiting.py` stages the case and may fail. It has not yet caught the delay.

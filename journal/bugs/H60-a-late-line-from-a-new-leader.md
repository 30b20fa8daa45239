# H60. A new leader's first line came 14 ms late

**How it showed.** In [the check of the promises](../the-promise-checks.md) at 0acdb7e4, with seed 803681, one first line of 28,995 took 1.014 s by the kernel's stamps. Promise 30 says 1 s.
The node had started 6 s before, after a power cut of all, and had taken the lead 0.2 s before the request. The machine had a load of over 200 on 32 cores. The stream then went on, and its job ended rightly.

**The cause** was the margin that [H41](H41-no-margin-for-the-first-line.md) left: a request could wait 0.8 s for the leader, so the node had 0.2 s to spare.
That wait ended 0.13 s into a stretch of 0.34 s in which the node sent nothing to any client. The record cannot tell whether its thread was busy or was not given a core.

**The fix.** A stream's first line is due 0.5 s after its request, whether it waits for the token or for the job. Each later one is due after 0.6 s, where it had 0.75. Other requests still wait 0.8 s for their token.
A node that is not run for 0.4 s can still be late, and no margin covers every such delay: that node is frozen, which is what the silence is documented to mean.
We did not send a line before any wait, since then no error of a stream could have its HTTP status.

**The test.** `test_a_streams_first_line_leaves_time_for_a_node_that_is_held_up` in `tests/cluster/test_waiting.py` demands a margin of 0.34 s, for an unknown token, a known one and the operator's.
It takes the place of a test that timed 60 streams against the whole second. That one never caught the bug, and failed whenever its own threads were held up.
Two tests of `test_api.py` took a `waiting` line for a failure, though it is documented. They now skip it, and demand the same events and the same error.

**The cost.** While the leader takes over 0.5 s to answer, more streams begin with `waiting`, and a new token's first stream can get a 503.

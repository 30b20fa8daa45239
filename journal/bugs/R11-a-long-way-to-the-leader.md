# R11. A long way to the leader

**How it showed.** With nodes 0.3 s apart each way, a job was `done` and its labels never came.

**The cause.** A node sent a new report every 0.5 s, and took only an answer to its latest one for an acknowledgement. So its copies never counted as checked, and were never served.

**The fix.** A node repeats its last report unchanged until that is acknowledged. The leader takes a repeat as a sign of life, and answers it again.

**Tests.** `test_a_long_round_trip_between_nodes_costs_only_time` in `tests/cluster/test_waiting.py`, at 0.2, 0.3 and 0.6 s each way.

**The cost.** A node has one report in flight, so its news can be a round trip later.

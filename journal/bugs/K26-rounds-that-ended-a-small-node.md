# K26. The rounds of a running job ended a small node

**How it showed.** A node joined that could only just hold the records. A job went on saving rounds, and the node ended with exit code 3. Had most voters been such nodes, not even `forget` would have worked.

**The cause.** Since [K19](K19-a-node-too-small-for-the-records.md), a node that is far too small does not count for the room. New jobs were still held to its memory, but rounds were not.

**The fix.** Jobs pause once the records take seven eighths of the whole memory of any node that is up. The reason names the node and the amounts.

**The test.** `a_job_pauses_before_its_rounds_end_a_small_node`, in the simulator.

**The cost.** A node that joins with the records in the last eighth of its memory pauses all jobs, until some are forgotten, or the node is stopped or given more memory.

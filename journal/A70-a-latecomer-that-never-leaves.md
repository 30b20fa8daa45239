# A70. A node that a recovery has missed never finishes leaving

**This is open.**

**How it showed.** In seed 20280243731, one of 55,000. After several recoveries a job fails on its changed input. A node that is asked to leave then returns with another submission of that job, which is done.
The two are merged, and clients fetch the result. But the node has not left seven minutes later.

**The cause** is not known. The seed fails in the same way before [A53](A53-a-cancel-in-another-mirror.md). It was found too late for an attempt at a fix.

**The test.** `a_node_that_brings_the_result_of_a_failed_rival_can_leave` runs that seed, and is expected to fail.

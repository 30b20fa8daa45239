# News of jobs overtook a revocation

**How it showed.** In one full run of the tests, a node came back from a partition, listed a job that had been made after a revocation, and still took the revoked token. The manual allowed it 2 s, so the test could have been given a wait. But in those seconds the token could read the new job.

**The cause.** The users travel on the bulk connection, since they may take half a megabyte. Heartbeats, ledgers and the leader's answers travel on the control connection, and after a partition either may come back first. There was a second way too. A request is let in by the table that the node has on its arrival, and may then wait 12 s for the leader. Its token was looked at again only twice a second.

**The fix.** Every message that tells a node of jobs names the version of the users at that time, and the node notes the latest. Before an answer that only looks goes out, and before each piece of a stream, the gate makes sure that it has that version and checks the token again. If the node is behind it asks the leader, and gives 503 after 5 s. A request that acts makes the same check before it begins. It is not checked afterwards, since a change that was made must not be denied.

**A first version broke another promise.** It held up a stream's `waiting` lines too, and waited for the leader's answer though the table came by itself a moment later. With a store, where every answer takes a commit there, the promise check found 34 silences of 1 to 5.6 s. An event stream now makes the check behind its `waiting` lines, and a node watches its mirror while it asks.

**What lost.** The leader could withhold ledgers and answers until a node has reported the latest users. That needs no new field, but every new user would hold up all jobs for a round trip, and a slow bulk connection would shut out even the first operator. Sending the users inside the heartbeat would let half a megabyte delay it.

**The test.** `test_a_revoked_operator_can_only_look_on_a_node_that_is_cut_off` in `tests/cluster/test_recoveries.py` now keeps asking with the revoked token while the network heals. The old build failed it in five runs of six, and in three of those showed the job.

**The cost.** About a dozen bytes in each answer and parcel, and a comparison of two versions for each request.

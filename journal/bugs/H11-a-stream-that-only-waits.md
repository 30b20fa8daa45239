# H11. A client stayed with a node that could only say `waiting`

**How it showed.** The protocol's thread of one node was stuck, as it is in a line of a log whose disk hangs. The other nodes took over and saved rounds, but a client that followed the job on that node showed nothing more, and no reason.

**The cause.** [H6's timer](H6-a-silent-stream.md) fills every silence of a stream, and silence was what made a client move on.

**The fix.** After a `waiting` line the client asks whether the node is alive, as it does while any other request waits. If not, it leaves.

**The test.** `test_waiting.py::test_a_client_leaves_a_node_that_can_only_say_that_it_waits`.

**The cost.** One small request for each `waiting` line.

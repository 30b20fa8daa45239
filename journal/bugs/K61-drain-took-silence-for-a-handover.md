# K61. `drain` took a node's silence for its handover

**How it showed.** A tester of the operator's tools killed or froze a node just after `seamline drain` had asked it to leave. The command exited with 0. With one replica, an operator who then retired the disk lost an upload and its result.

**The cause.** The command waited until the node neither answered nor was listed as up. K3 had mended the same in `cluster leave`, which can look at the disk.

**The fix.** Only the node's own word counts. With `?wait=true`, `POST /v1/node/drain` answers once the node has left, and with an error if it could not hand everything over. If the node falls silent before that, the command exits with 1, and says to keep the disk.
A tester of this fix found that a node of an earlier build ignores the parameter, so the answer must now say `handed_over`. Draining such a node ends with 1, and says where to look.

**The test.** `test_drain_succeeds_only_if_the_node_has_handed_everything_over` in `tests/cluster/test_leaving.py`.

**The cost.** One more parameter in the HTTP API. A drained node runs for a second longer, so that its answer is sent. If that answer is lost, the command fails although the handover was complete, and the node must be started and drained again.

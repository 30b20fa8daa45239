# W9: a result was refused as lost while its copies were only out of reach

**Found by** a reader of the promises.

**How it showed.** The nodes with a result were down, and its input had changed. A fetch got the final 409, though the result came back with them.

**Cause.** Only the nodes that were up counted.

**Fix.** While any core node is down, the answer is 503, with the same reason. Nothing tells a dead machine from one that is cut off, so the refusal becomes final when the node is back without the result, or is dropped from the members after an hour.

**Test.** `a_result_is_not_called_lost_while_a_node_that_may_have_it_is_away`, in the simulator.

**Cost.** For that hour, `fetch` of a result that is truly lost takes a minute to fail.

**Undone, and open again.** Where machines keep coming and going, some core node is always down, so the final refusal never came. The simulator's seed 16000000122 showed that. The early refusal is the lesser harm, since it does not last. A fix must remember which nodes held the result. The test is now expected to fail.

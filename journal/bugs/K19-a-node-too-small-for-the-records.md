# K19. A node that was too small for the records went past its memory

**How it showed.** Three nodes of 4 GiB had 100 jobs with descriptions of 950 KB. One came back with `--memory 128MiB`, and took 215 MiB. While such a node was up, everybody's jobs paused.

**The cause.** Records are admitted for the smallest node of that moment, and every node mirrors them all. The room for them shrank whenever a smaller node joined.

**The fix.** A node whose memory cannot hold the records ends with exit code 3 and the amounts, and deletes nothing. It counts them wherever they come in: from its disk at the start, from etcd as a new leader, and in its mirror. The leader turns it away before it sends it any.
That takes twice the records that the node would have admitted, so no cluster of like nodes gets there by itself.
A node that can hold them, but is far beyond its half for them, stays. It does not count for the room, as long as at least half of the nodes are larger.

**The tests.** `test_budget.py::test_a_node_that_is_too_small_for_the_records_keeps_to_its_memory` and `test_a_node_that_can_only_just_hold_the_records_stops_no_job`.

**A test that changed.** The first used to demand an answer from a lone node of 128 MiB with 95 MB of descriptions. It has the same jobs and the same limit. It now demands the refusal, and that every job is there once the node has its memory back.

**The cost.** A new message. Until such a node is started with more memory, it is as a dead one: its vote moves, its copies are made again, and a cold start or a recovery may wait for it.

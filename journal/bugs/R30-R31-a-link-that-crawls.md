# R30, R31. A link that crawls, with a message of a forgotten job

**How it showed.** Seeds 7320000491 and 7320001212, both with `LongLinks`: a node holds 350 kB, of the 256 KiB allowed, six seconds after the last job was forgotten.
In each it is half way through a message of 270 to 280 kB, and sends 4 KiB of it in each round trip of 0.6 s. The check is right, and there are two causes.

**R30.** When a job was forgotten, a link gave up its messages only if the peer was silent. To a living peer it went on sending them, and kept the next job's waiting.
Now they are taken out of the queue. Of one that was begun only the last byte is sent, so the peer sees a loss of fragments and drops the rest after a heartbeat. Parcels of the ledger still go, since one may tell of the forgetting.

The tests are `the_messages_of_a_forgotten_job_are_dropped_at_both_ends_and_no_others` and, with both seeds, `no_link_keeps_a_message_of_a_forgotten_job`. It costs nothing, and no format changes.

**R31.** A link held each round trip against the least that it had ever seen. If the path became longer by more than 0.1 s, every packet looked as if it had queued, and the window shrank to its least and stayed there.

The usual cure is to let the least round trip expire, as BBR does. But a full queue would then pass for distance, and the window is what keeps that queue short enough for etcd's elections. So a link takes a longer round trip for its least only on three conditions.

- Its window is at its least already.
- Its packets are later than the node's own bytes in flight could make them, at the best rate that the node has seen. Without this, twelve links on one line of 2 Mbit/s took their queue from 0.54 to 0.89 s.
- That has held for 3 round trips in a row. Nodes could still take each other's queue for distance, so the second step needs 24, the third 192, and so on, until the path is seen to be shorter again.

The tests are `a_link_that_has_become_long_is_about_as_quick_as_one_that_always_was`, `a_nodes_own_queue_does_not_pass_for_distance` and `a_queue_that_passes_for_distance_grows_ever_more_slowly`.

**The cost.** Where other programs keep a queue full, a node may add 0.1 s to it at each such step. This was tested on simulated links only.

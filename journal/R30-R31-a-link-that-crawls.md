# R30, R31. A link that crawls, with a message of a forgotten job

**How it showed.** Seeds 7320000491 and 7320001212, both with `LongLinks`: a node holds 350 kB, of the 256 KiB allowed, six seconds after the last job was forgotten.
In each it is half way through a message of 270 to 280 kB, and sends 4 KiB of it in each round trip of 0.6 s. The check is right, and there are two causes.

**R30, fixed.** When a job was forgotten, a link gave up its messages only if the peer was silent. To a living peer it went on sending them, and kept the next job's waiting.
Now they are taken out of the queue. Of one that was begun only the last byte is sent, so the peer sees a loss of fragments and drops the rest after a heartbeat. Parcels of the ledger still go, since one may tell of the forgetting.

The tests are `the_messages_of_a_forgotten_job_are_dropped_at_both_ends_and_no_others` and, with both seeds, `no_link_keeps_a_message_of_a_forgotten_job`. It costs nothing, and no format changes.

**R31, open.** A link holds each round trip against the least that it has ever seen. If the path becomes longer by more than 0.1 s, every packet looks as if it had queued, and the window shrinks to its least and stays there.
That lasts until the link has been silent for two failure timeouts. It costs only time.

The usual cure is to let the least round trip expire, as BBR does. But a queue that other nodes keep full would then pass for distance, and the window is what keeps that queue short enough for etcd's elections. So it needs measuring on thin links, and was not tried.

`a_link_that_has_become_long_is_about_as_quick_as_one_that_always_was` is expected to fail.

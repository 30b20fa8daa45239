# R72. A node kept its part of a message of a job that it had forgotten

**How it showed.** In seed 20280305627, with `LongLinks`, a node held 468 kB, of the 256 KiB allowed, 0.4 s after the last job was forgotten. No answer was wrong, and nothing was lost.

**The cause.** The node had received 393 kB of a log of 402 kB. Since [R30](R30-R31-a-link-that-crawls.md) a sender cuts such a message short, but the receiver waited for the sender's last byte, and then for a heartbeat.
With round trips of 0.6 s that takes over a second. The simulator weighs the nodes as soon as their disks are clean.

**The fix.** A node that hears of the forgetting drops its part of that job's borders, entries, logs and results, and ignores the rest of those messages. It knows them by their first fragment, which begins with the job's id.

**What is left.** A message whose first fragment is lost, or comes after the node has heard of the forgetting, is still dropped by R30's rule, about a round trip and a heartbeat later. No seed is known to show that. It only delays the freeing of memory that the node's limit already allows for, so it can lose nothing and change no answer.

**The tests.** `a_receiver_drops_its_part_of_a_forgotten_jobs_message_at_once_and_no_other`, in `link/tests.rs`, needs no seed. `a_node_keeps_no_part_of_a_message_of_a_job_that_it_has_forgotten` keeps the seed.

**The cost.** None. No format changes.

# K36. A leader that stepped down dropped a job from its own mirror

**How it showed.** By reading, beside [K35](K35-a-mirror-made-a-mark-for-a-job-that-nobody-forgot.md). A node comes from the other side of a recovery with a job, and wins the next election. Etcd has a page with the mark of another job under that key.
The node finds that its own mirror has more than etcd, and steps down so that the next leader merges. It then added the page to its mirror, which dropped the job before anybody had read it. If it was the only node of its side, the job was lost.

**The cause.** A leader that steps down leaves out the ledgers that have a rival in its mirror, but it did not look into pages.

**The fix.** It leaves out a page too, if one of its marks has a rival there.

**The test.** `a_page_is_known_to_hold_the_mark_of_a_rival`, in `crates/protocol`. It tests the rule. The loss was not staged on a cluster.

**The cost.** None.

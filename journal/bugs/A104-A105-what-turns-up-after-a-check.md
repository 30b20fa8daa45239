# A104, A105. What turned up on a disk after a recovery halted a sound etcd

The simulator found A104, in seed 20290129850 at 674c6d0e: "a sound etcd was halted". A105 was found by looking for its siblings.

**How it showed.** Some time after a recovery, a node restarted, and the cluster halted and said that etcd had gone backwards. It needed a second `cluster recover`. Nothing was lost.

**The cause.** Once the new leader has checked a node's mirror, the node writes that down. From then on, whatever the mirror has and etcd lacks counts as a commit that etcd has lost.
But a later start can find more on the disk than that check has seen.

- **A104.** The recovery had a cancelled job only from a log of etcd, and so [dropped the note of where it was stopped](A78-a-round-and-a-cancel-in-one-transaction.md). A power cut then brought back a deleted file that had the note.
- **A105.** A disk has parts of a ledger, such as a cancel, but has lost the header or an earlier round. The node cannot use them, and so does not report them. The recovery fills the gap from another survivor, and at the next start they follow on.

**The fix.** A note of a stop is committed with the stop itself, so the lack of the note alone is no sign that etcd has gone backwards.
The node counts as a [latecomer](A5-A6-A7-nobody-is-left-out.md), and what it brings is merged in.

**A105 is open, and its fix was undone.** A node did not write down a check while it knew of parts that the check had not seen. That passed the test. But a reviewer showed, by reading, that such a node would pass for a latecomer at every start, for all jobs.
If etcd then really went backwards, the cluster would go on from that node's state instead of halting. The old bug only halts, so it is the lesser. What is left to try is to write the check down with the ids of the jobs that it has not seen, and to excuse only those.

**What is left.** The simulated disk can undo a deletion from an earlier run of the node, which the present run knows nothing of. If that file had more than a note, it would still halt the cluster.
A real node syncs its folder with the first file that it syncs in each run, so such a deletion is durable before a check is.

**The tests.** `a_note_of_a_stop_that_turns_up_after_a_recovery_does_not_halt_etcd` and `parts_of_a_ledger_that_a_recovery_could_not_use_do_not_halt_etcd_later`, in `crates/sim/src/staged/merges.rs`. The second is expected to fail.

**The cost.** None. No format changes.

**Closed since,** by [replacing the merge with an import](../importing-after-a-recovery.md).

# X224: no automatic recovery from a disk that has missed the last one

**Kind.** A hang until the operator recovers. It is rare, and nothing is lost. It breaks promise 10, and the sentence that 1bafb316 added to recovering.md: "it is enough that every voter's node is back, and that one node has a disk". That fix missed the case.

**Found by** a tester of the fixes.

**How it showed.** A cluster of four has a store. While n4 is off, the others recover by themselves from a power cut. Later their three disks are lost, and all four start. Nothing is served for the 45 s that were watched, and the logs repeat "it has been recovered elsewhere". `cluster recover` then works.

**Repeated.** 2 of the 2 runs that came so far. It passes without the first recovery.

In two other runs even the first recovery did not come in 75 s. There the power failed within about 2 s of n4's removal from the voters. The likely cause, not confirmed, is that the only disk still listed n4.

**Cause.** `founding::succeed` refuses any automatic recovery if the arbiter has a later identity, even though all survivors of that identity answer with empty disks.

**Fix.** The arbiter names up to five of the survivors on which its identity was founded. If all of them answer with the earlier identity, they have lost their disks, and the later one is succeeded. The store makes any recovery safe, so this only has to keep a side that was left behind from deposing one that works. To go by the arbiter's age, as first planned, cannot work: an idle leader only reads it.

The guess about the other two runs was right. A node hears of a removal up to a second after its member. The wait for every voter now leaves out one that a later log has removed.

**Tests.** `test_a_disk_that_has_missed_a_recovery_is_enough_for_the_next` and `test_a_power_cut_just_after_a_voters_removal_needs_no_operator`.

**Cost.** About a hundred bytes in the arbiter of a recovered cluster.

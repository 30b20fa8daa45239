# X224: no automatic recovery from a disk that has missed the last one

**Kind.** A hang until the operator recovers. It is rare, and nothing is lost. It breaks promise 10, and the sentence that 1bafb316 added to recovering.md: "it is enough that every voter's node is back, and that one node has a disk". That fix missed the case.

**Found by** a tester of the fixes.

**How it showed.** A cluster of four has a store. While n4 is off, the others recover by themselves from a power cut. Later their three disks are lost, and all four start. Nothing is served for the 45 s that were watched, and the logs repeat "it has been recovered elsewhere". `cluster recover` then works.

**Repeated.** 2 of the 2 runs that came so far. It passes without the first recovery.

In two other runs even the first recovery did not come in 75 s. There the power failed within about 2 s of n4's removal from the voters. The likely cause, not confirmed, is that the only disk still listed n4.

**Cause.** `founding::succeed` refuses any automatic recovery if the arbiter has a later identity, even though all survivors of that identity answer with empty disks.

**Likeliest fix.** Succeed the later identity if its arbiter has not been renewed for long. Or narrow the sentence.

**Open.** No fix has been tried. Its expected failure is in `test_needless_operators.py`.

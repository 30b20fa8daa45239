# A damaged scratch file

**How it showed.** A test flipped bits in the nameless files in `TMPDIR` while a job ran. The job failed, and said that its input had changed. By reading, it could be worse: scores that were spilled before their tile's first visit had not been hashed yet, so the map would have been wrong with exit code 0.

**The cause.** Everything else on a node's disk had a checksum. The scratch space had none, neither for spilled scores nor for long blocks such as strips.

**The fix.** Each page of 2 KiB has a hash of its bytes and its place. A spill with a bad page counts as missing, and is made again from the input. A long block is decoded again, once. If that copy is bad too, the read fails as this machine's trouble, and another node may try.

The writer now also stops at its block's end. It used to write whatever the decoder gave, and a Zarr chunk at the lower edge is longer than its block.

**Test.** `what_the_disk_has_damaged_is_made_again`.

**The cost.** 0.4% more scratch space, and a row that is read takes its whole pages with it. Its time was not measured.

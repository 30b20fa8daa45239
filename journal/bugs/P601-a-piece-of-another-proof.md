# P601: An update trusted a piece of another map's proof

**How it showed.** One section of a proof was overwritten by that of another map on the same grid. The next update exited with 0, and gave a bound of 2,957,264 for a map whose true score was 2,957,984. A foreign index passed too, and so did a whole foreign proof.

**The cause.** Each file had a checksum of itself, and nothing said which files belong together, or to which map.

**The fix.** The map's commit records a *seal*: the sum of a hash of each file's name and first 160 bytes, which hold the checksum of the rest. An update reads those bytes anyway. Since it is a sum, the next seal takes only the files that are replaced.

| What lost | Why |
|---|---|
| The stamp that the log has of the folder | It is made of a store's tags, which change when a map is moved, and the manual says that a proof moves with its map. It serves for the proofs of earlier releases, wherever the map's own tags are unchanged |
| The draft's name in each section | A section could no longer be linked or copied into the next version's folder |
| The seal in the index | A whole foreign proof would pass |

**The cost.** The publisher reads back 160 bytes of each file of the proof, side by side, since any node may have written it. That is one read for each piece of the map.

**What it leaves.** A proof of an earlier release is not checked once its map has moved to other storage or gained statistics. Its first update seals it as it is.

**Tests.** `tests/publishing/test_parents.py`.

# K13. A node's children were not counted in its memory

**How it showed.** After a death, a survivor of 256 MiB and its children held up to 291 MiB.

**The cause.** Each job had a child, and each child kept a workspace of its own.

**The fix.** [One child for all jobs](J2-poison-in-every-tile.md) has the workspaces that the node's budget allows, and the node has none. Both allocators give memory back by the sum of the two.
The node measures its children every 20 ms. If together they pass `--memory`, a child that holds more than half of it is killed. A node's figures of memory and processor time include its children.

**The tests.** `test_poison.py`: a node and its children keep to its memory; a tile that hoards memory.

**The cost.** A node sets a tenth of its memory aside for the child, up to 16 MiB, so it admits a little less. Huge pages are used only in the child, and only with 512 MiB or more.
Without these two, `test_limits.py` saw 155 MiB on a node of 128.

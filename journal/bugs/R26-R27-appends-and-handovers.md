# R26, R27. An append to a file that had vanished, and a handover that outlasted its departure

Both were found by reading.

**R26.** If the open segment was deleted or cut short under a running node, the next append succeeded at another offset than the node noted. It confirmed entries that it could not read, and later took the whole segment for damaged.
Now an append fails unless the file is there and as long as the node left it, and the node goes on in a new segment. The test is `a_file_that_has_vanished_or_shrunk_is_not_appended_to`, in `node/src/disk.rs`.

**R27.** The leader takes a departure back if too few nodes stay. A handover of a blob that was under way went on, could count the node's own confirmation to a client, and would then remove that very copy. Now handovers end with the departure. The test is `a_handover_ends_when_its_node_stays_after_all`, in `protocol/src/log/blobs.rs`.

Each test was seen to fail with only its fix taken out.

**The cost.** One length in memory for each file that a node has written.

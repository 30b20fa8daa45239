# P604: A part that landed after its version was published stayed in the store

**How it showed.** `test_another_node_publishes_when_the_leader_and_the_publisher_are_lost` failed once, with too many objects in the bucket. The map was right. The log had a painter that finished storing its piece a second after the next publisher had cleared up.

**The cause.** A slow writer looks at its claim afterwards, and removed its draft if the claim had been withdrawn or overtaken, but not if it had been published. The node that loses its lease sweeps up in that case, unless it was killed.

**The fix.** The writer removes its draft in that case too, as it did after [F50](F50-a-piece-that-landed-late.md). It cost only room, until the next commit.

**Test.** `a_part_that_lands_in_a_store_after_its_version_is_published_is_removed_by_its_writer`.

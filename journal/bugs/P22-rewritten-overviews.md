# P22: An update kept overviews that another program had rewritten

**Who found it.** A tester of updates, by reading the code.

**How it showed.** A block of an overview was changed in place. After an update the map passed for ours again, and still showed that block.

**The cause.** A map whose bytes had changed was accepted if its labels had not, and all blocks above unchanged labels were copied.

**The fix.** The update of such a map encodes all of it again.

**Test.** `test_overviews_that_another_program_has_rewritten_are_not_kept`.

**The cost.** That one update writes as slowly as a fresh map. On a disk, every update hashes its parent once more.

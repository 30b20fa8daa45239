# A temporary file that was taken for a copy

**Found by** a full run of the tests. `test_a_first_node_that_restarts_before_the_others_come_needs_no_operator` hung once, and then in 8 of 53 repeats under load. The fix of B1 caused it.

**How it showed.** A recovery waited for ever, and its node logged "nothing can be salvaged", with "Not a directory".

**Cause.** Before a node reads a former member's data, it removes the copies that an earlier reading has left. It knew those by the start of their names, `.tmp`, which a temporary file beside them shares, as a kill may leave it. Once that file was there, every reading failed, and a recovery now waits for what it cannot read.

**Fix.** Only folders count as copies. **Test.** The one above, unchanged. It then passed 60 of 60 repeats. **Cost.** None.

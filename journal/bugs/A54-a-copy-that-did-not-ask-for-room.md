# A54. The copy of a log for a spare took a node beyond its `--disk`

**How it showed.** In seed 20270703219, after the fix of [A42](A42-a-stopped-job-that-is-not-archived.md).

**The cause.** `rename_next_log` copied a log to its new id without asking whether there was room.

**The fix.** It reads only what fits in the room that the node has to work in.

**The test.** That seed, in `seeds_that_once_failed_pass`.

**The cost.** On a full disk, the log is neither copied nor folded until there is room.

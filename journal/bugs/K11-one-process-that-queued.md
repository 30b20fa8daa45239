# K11. One process waited for ever as `queued`

**How it showed.** A job with `--state` was killed before its first saved round, and run again with too little `--memory`. It printed `queued` and never ended.

**The cause.** One process ended on a pause, since no machine can come to its help, but not on `queued`.

**The fix.** It is refused, with exit code 3 and the amounts.

**Tests.** `test_it_never_waits_for_memory_that_cannot_come` in `tests/test_alone.py`.

**The cost.** None.

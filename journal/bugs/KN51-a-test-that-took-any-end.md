# KN51. A test of abandoned outputs accepted any end of its job

**Who found it.** A reviewer of the tests of 0.6.0.

**How it showed.** By reading: `done` with nothing published would have passed.

**The cause.** One wait has served the cases before and after the commit since all outputs are published by one commit.

**The fix.** Each case names its one state, which is stricter than in 0.5.0.

**Test.** `tests/cluster/test_abandoned_outputs.py`.

**The cost.** None.

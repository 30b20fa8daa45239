# S13. Checks went on after their clients had gone

**How it showed.** Four checks of a huge model, whose clients hung up, kept everybody from submitting until a restart.

**The cause.** A check ran on a thread that nothing could stop, and held one of four turns.

**The fix.** Checks and samples run in [the node's child](J2-poison-in-every-tile.md), and are ended 2 s after their request is dropped.

**The test.** `test_hangs.py`: checks whose clients have gone.

**The cost.** An idle node starts a process for each check.

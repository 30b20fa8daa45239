# H55. The lead went round for ever once an output had hung on every node

**How it showed.** With [H54](H54-another-jobs-disk.md), the lead changed every few seconds, for as long as the storage hung. Each change pauses saving and starts all other outputs again.

**The cause.** [H13's fix](H13-an-output-that-hangs-for-the-leader.md) lets each leader wait twice as long as the one before. But a node that led again still had its first publisher, which hung, and was long overdue. So it handed over at once.

**The fix.** A node offers to publish an output only if no thread of its own is in the way (`publisher::is_free_for`). So each node tries once, until its call returns.

**The test.** `test_hangs.py::test_the_lead_stays_once_an_output_has_hung_on_every_node`. **The cost** is none.

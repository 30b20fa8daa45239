# H8. A job waited a minute for lost copies

**How it showed.** Five of eight machines died with every copy of some shards. The job said `running` and saved nothing for a minute, though the other three could make those shards again.

**The cause.** Unless most machines were up, the leader waited 15 failure timeouts before it rewound a job, and gave no reason meanwhile.

**The fix.** It waits five, which is 20 s. A job that stands still for longer, as while it is recomputed, [says what it waits for](H5-input-or-output-that-hangs.md).

**Tests.** `test_lost_copies_are_recomputed_without_a_long_silence` in `tests/cluster/test_waiting.py`.

**The cost.** If most machines come back after 20 to 60 s, a running job has been rewound where it used to go on from their copies.

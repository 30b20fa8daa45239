# R5. A leader that could not read the input never recomputed a lost result

**How it showed.** An archived job's results were lost, and only the leader could not read the input. No fetch got anything.

**The cause.** The leader has to decide the rounds again, but made way only over jobs that had not ended.

**The fix.** It makes way over rewound jobs too.

**Tests.** `test_keeping`: though the leader cannot read the input. The simulator's `BlindNode`.

**The cost.** None.

# KN17, KN19, KN20, KN25. Jobs stood still without a reason

**Who found it.** The checkers of promises, in many records.

**How it showed.** A job showed `running` and the same progress for over 30 s, with no reason. That happened under overload (KN17), after round 0 (KN19), after an import (KN20), and while publishing with a full etcd (KN25).

**The cause.** The leader timed a standstill by its own measure of progress, and restarted its clock for steps that no client could see. Without a leader nobody timed it.

**The fix.** Each node times what its own answers show. See [a reason by construction](../a-reason-by-construction.md).

**The tests.** The simulator's referee demands the reason of every answer (`crates/sim/src/reasons.rs`), and `crates/sim/src/staged/standstills.rs` has staged cases. The records' seeds were not run again.

**What is left.** This gives the reason, and does not shorten the standstill. Why the jobs of KN18 and KN29 stood still is still not known.

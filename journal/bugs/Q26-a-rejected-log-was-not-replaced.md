# Q26: a rejected log was not replaced

**Found by** a tester of what is saved, by reading. It has not been seen on real nodes or in the simulator.

**How it would show.** A shard of an ended job stays a copy short, and the job is not archived.

**Cause.** A replica's duty ends when its log is whole. If the leader then rejected that log, only a new view renewed the duty.

**Fix.** The replica renews it when it discards the log. That costs nothing.

**Test.** `only_a_replica_wants_a_rejected_log_again`, a unit test.

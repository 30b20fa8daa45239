# FL7. A job that only the workers could read deposed every leader

**Who found it.** A tester of the fleet at its limits.

**How it showed.** The core nodes lost their right to a running job's input. The job said that it "waits for round 10 to be decided and saved", and the leader stepped down about every 16 s without end. Each time, other users' jobs waited 3 to 4 s.

**The cause.** The controller is part of the program, which needs the input to open. A leader that could not open a running job resigned after 12 s, whether or not another core node could.

**The fix.** Such a leader has the other core nodes try the job, and hands over only to one that can read it. Otherwise it stays, and the job's reason gives its error. See [a leader that stays](../a-leader-that-stays.md).

**The test.** `a_job_that_only_workers_can_read_unseats_no_leader_until_a_core_node_can` in `crates/sim/src/staged/tenure.rs`, and the tester's own in `tests/cluster/slow_bugs_of_fleets.py`.

**What is left.** The job does not go on until some core node can read its input, and it keeps its memory on the workers meanwhile.

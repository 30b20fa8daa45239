# `drain` counted workers as machines

**Found by** a tester of stores, as a lead.

**How it showed.** With three core nodes and a worker, `drain` waited for ever where it should have refused.

**Cause.** Its check counted every node. The leader counts only core nodes.

**Fix.** So does the check.

**Test.** `test_workers_do_not_count_among_the_machines_that_a_drain_needs` in `tests/cluster/test_roles.py`.

**Cost.** None.

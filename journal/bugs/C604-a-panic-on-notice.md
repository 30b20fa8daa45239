# C604: a worker that got notice during a fetch logged a panic

**Found by** a tester of faults, in two of six staged tries. The worker still exited with 0.

**The cause.** A thread that paints a piece waits for outputs on the runtime's timers. The command dropped the runtime when the node had ended, and Tokio panics if a timer is polled after that.

**The fix.** The runtime is never dropped, since the process ends with the node. A node must survive `kill -9` anyway, so nothing rests on a task's destructor. To stop the painters first would have covered only them, and would have let a hung read hold up the exit.

**The test** is `test_workers_that_get_notice_while_they_paint_leave_without_a_panic`. The fault was a race, so the test does not show it in every run of the old code.

# Two hurried runs deleted the last converged map

**Who found it.** A tester who reproduced the known limits.

**How it showed.** Two runs with `--max-rounds 1` left no converged version.

**The cause.** Expiry counted versions alone.

**The fix.** A version records that its job did not converge. A converged one is set aside if both of its successors are such.

**Tests.** `test_runs_that_do_not_converge_leave_the_last_one_that_did`.

**The cost.** It takes room until somebody removes it.

# All tests in fifteen minutes
<!-- Checking and measuring: Why a run took 50 minutes on 32 cores, and what gave the time back -->

**The problem.** `.ci/run` took 43 to 52 minutes on 32 cores, of which about eight were busy. The suite had grown from the 1,148 Python tests of [an earlier page](the-time-of-make-test.md) to 6,731.
No test was to be dropped, skipped or retried, and no fault test was to lose a limit, a timing, a workload or a seed.

| Cause | Change |
|---|---|
| The tests began when all four builds had ended, and the Python tests when the Rust tests had | Every phase starts once it has what it needs |
| `protocol` took 168 s on one core, and the wheel compiled `cli` a second time | The large crates have 16 codegen units, and the program and the wheel share every crate |
| 16 workers ran tests that mostly wait | There are three for every two cores |
| A few long tests began last, and ended alone | The longest start first |

# The time of `make test`

A clean clone builds three times: for clippy, for the Rust tests and for release. We suspected one culprit, such as the
kernels, which are compiled for four instruction sets and two words. `cargo build --timings` and the symbol table show
none: the solver is 2.3 MB of 15 MB of code, and the rest is spread over some 200 crates.

All figures are CPU seconds of single runs, on a 32-core machine at a load of 40 to 90, while the code was still
growing. Differences of a tenth mean nothing.

| Build | Before | After | Change |
|---|---|---|---|
| Clippy | 180 | | None |
| Tests | 730 | 610 | Libraries are unoptimised, but for the few that tests spend time in. No incremental state in CI |
| Release | 690 and 790 | 560 | No debug information for libraries, and `make` does not link the simulator. The program fell from 88 to 61 MB |

Our own crates in the release build are compiled as they were.

What did not work:

- **No LTO.** Most of the release build is our crates and the thin LTO after them. Without it the solver was 2.3 times
  slower.
- **Optimising only the pure crates for tests.** The build fell to 520, but the node's tests went from 34 to 200 s.

The whole of `.ci/run` on a fresh clone took 9 min 45 s, and 38 CPU-minutes: clippy 37 s, Python's packages 17 s, the
tests' build 125 s, Rust tests 67 s, the release build 93 s, and 541 Python tests 245 s. Builds are still more than half
of the CPU time. It has not been run whole on two cores; that sum suggests 20 to 25 minutes.

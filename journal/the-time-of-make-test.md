# The time of `make test`
<!-- Checking and measuring: Where it goes -->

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

## On two cores
We had guessed 20 to 25 minutes, and feared that fault tests would starve. The whole was run twice under `taskset`, on two cores that other work also
used, and nothing failed:

| | Rust tests | Python tests |
|---|---|---|
| 86ae27c | 4 min 43 s | 1,092 in 23 min |
| With the roster and the clients' quotas | 5 min 17 s | 1,148 in 25 min |

The builds were made on six cores. They took 55 CPU-minutes with the profiles of that hour, so on two cores the whole is about an hour, half of it compiling.

We looked for repeated set-up, and on two cores there is next to none: 90 of 2,730 s. Half of the time is in `tests/cluster`, much of it waiting for failure
timeouts, and no single test but Ray's (157 s) takes over a minute. What a large machine wasted was different:

- **The builds ran one after another,** though each ends in a long stretch on one or two cores, and pip waits for the network. They now run side by
  side. The tests do not, since fault tests need their cores.
- **Eight workers** left most of 32 cores to wait with them. There are now up to 16, which is still fewer for each core than on the small machine.
- **Each worker solved the fault tests' two jobs again,** for up to a minute on a busy host. The first now does it for all.

We had no quiet machine to time the whole on, so these three have no figure of their own.

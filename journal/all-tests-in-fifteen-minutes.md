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
| Two searches for planted bugs went through 7,000 and 8,000 seeds in every run | They try the seeds that caught them first |

**The target is missed.** The sums below gave 12 to 15 minutes, but [a whole run](#a-run-on-a-nearly-idle-machine) took 19.6. Unless a figure says otherwise it is a single run on 32 cores that others kept at a load of 80 to 470. Nobody has run the new `make test` on two cores.

## What each change gained

| Change | Before | After | How it was measured |
|---|---|---|---|
| Codegen units, and one `cli` for the program and the wheel | 298 s, and 1,741 s of CPU | 150 s, and 1,963 s of CPU | Both builds, on an idle machine |
| Of that, the second `cli` | 31 s | 1.5 s, which is the program's linking | From the times of the build's files |
| One thread for OpenBLAS | 653 s | 9 s | The longest test of learning. The loads were 200 and 90, so this overstates it |
| A test's copy of a bucket fetches only what has changed | 443, 385 and 228 s | 329, 114 and 74 s | The three longest tests of late writers, at the same two loads |
| The seeds that catch the two rarest planted bugs | 35 minutes of CPU | One seed each, while those still catch them | All Rust tests took 85 minutes of CPU before |
| No line tables for the Rust tests in CI | 5.8 GB | 2.3 GB | The size of `target/debug` |
| The longest first | 40 workers were busy for 15 minutes, and then four tests for 9 more | | By arithmetic it removes those 9 |
| `make try` | About 3 minutes from an edit to a test | 16 s for `protocol` or `raster`, and 21 s for `model` | Medians of three on an idle machine, with a test of the program and one of Python. The first build takes 266 s |

**The release is no slower.** On an idle machine we ran 6020ab01 and the new profiles by turns, four times each after a warm-up. All digests were equal.

| Seconds: median, and range | Before | After |
|---|---|---|
| The watershed, 49,152 squared, 5 classes | 13.8 (12.6 to 14.8) | 13.8 (13.6 to 14.2) |
| The watershed, 24,576 squared, 180 classes | 9.3 (8.9 to 10.3) | 9.6 (9.3 to 10.1) |
| A mosaic of 20,000 squared, on four nodes | 7.7 (7.2 to 7.9) | 7.6 (7.3 to 7.7) |

The Python tests of 6020ab01 took 33,000 s in all at a load of 200, two thirds of it in `tests/cluster`, and none failed. A sample on a quieter machine suggests 25,000 s, which is 9 minutes for 48 workers.

One whole run, at 773848d8, had about half of the machine, at a load of 300 to 470. The program was built after 338 s, and the 7,278 Python tests took 1,215 s more. None failed for the load, and the longest took 986 s, so a test's limit is 30 minutes.

## Options

| Option | Why, or why not |
|---|---|
| A scheduler of our own for xdist | It needs private methods. `worksteal` gives each worker one stretch of the list, so ordering the list is enough |
| `cargo nextest` | Users would have to install it, and it shows no stacks. `tools/rust_tests.py` takes a program for hung when no test has ended for 30 minutes, which also suits a slow machine |
| Keeping etcd from allocating its logs in advance | They take 128 MB for each member, which is most of the tests' disk. But every fault test would then run on another etcd than users have |
| More workers | Each that runs a cluster takes 350 MB of disk |

## Wrong guesses

- **That the longest tests should all start first.** They also have the largest clusters. Together they took 19 GB, where the mixture had taken 13 to 17 with more workers. Now three workers in five begin with clusters, and half of those with small ones.
- **That `nice` decides who waits.** Where Linux shares the cores between sessions, all that `make` starts has the weight of one node. At a load of 400 the build of the Rust tests got two cores, and had not ended after 22 minutes. So the builds and Clippy no longer give way to the release, and should end about when the Python tests begin. Each program of Rust tests has a session of its own.
- **That the simulator's time went into its 3,750 fixed seeds.** More than half went into the two searches. A change of the protocol can make their seeds miss, and the test then says which to add.

## A run on a nearly idle machine

This is 87b68db4 in a fresh clone. A few other tests ran beside its first minutes.

| Phase | From | To |
|---|---|---|
| The program and the wheel | 7 s | 267 s |
| The build of the Rust tests | 0 s | 511 s |
| The Rust tests | 511 s | 960 s |
| The 7,414 Python tests | 267 s | 1,174 s |

No core was idle when we looked, in the eleventh minute, and a fifth of the time went to the kernel. So the limit is now processor time, and more workers would not help. The longest test took 670 s.

One test failed, `test_the_reason_why_a_job_waits_names_nobody_elses`. Its job fitted on the disk, and by reading it had waited only while a new leader took an ended job for active. Now an upload takes the room, and the reason must name the disk. It then passed 20 times side by side.

## A test that waited in vain for a child

A whole run of 5b98322a failed once, in `test_crashes_of_nodes_and_of_their_children_fail_no_job_whose_input_was_uploaded`. The test restarts a node and then kills any node's child, and for 300 s it found none. The nodes' logs were not kept. The same commit had passed a whole run an hour before.

Rounds had just reached the client, and a running job always has children, so the job must have ended. Either it had run through its 400 rounds while the test was held up, or it had failed. **We do not know which.** The job takes 75 CPU seconds on eight threads, so the first needs a stall of ten seconds or more in the restart or in the client. In 326 repeats of the crashes, at loads of 40 to 140, no job failed, no restart took more than a few seconds, and the last crash came at about round 12 to 40.

The test now crashes a job that has no last round, and compares at least 400 rounds, with their digests, to those of one process. So the first cause is gone. If it was the second, the test will fail again, at once and with the job's reason.

## What is left

`wavefront` takes over three minutes of one core to compile with debug assertions, and every Rust test waits for it. If a run is too long, look at that first, and then at `pip`, which installs on one core.

## Tests that could not fail

Eleven tests of known bugs accepted a pass, and all accepted any error. A mark now names its failure. W33 was mended. G2, G6, Q14, C401, C404 and M75 needed no change: each failed as named in 20 runs of 20. So did three that were changed.

| Bug | How it could pass | What it does now |
|---|---|---|
| X463 | Two nodes could elect a leader before they met the third | The first meets it before the second starts |
| T4 | A late removal does not stall etcd's leader | The leader must outlast five |
| N82 | A busy machine could inflate the cheaper run | It takes the least of three |

Q38 stops its writer at each system call, so it has no race. Text from pytest's shortened values is a poor name for a failure, since it depends on the length of the temporary folder's path.

## AVX-512 without XSAVES

`fearless_simd` demands that feature for AVX-512, and some hypervisors hide it, so there the AVX2 kernels ran, in the tests too. Only an operating system may execute its instructions, so we now check every other feature ourselves.
One test compares our list with the library's source. Another traps `CPUID` to hide a feature: without XSAVES the program takes AVX-512, and without GFNI it takes AVX2, with the same bits.

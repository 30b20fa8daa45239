# TC4. A node that restarts among many jobs takes up to 1.8 times its `--memory`

**Found by** a tester of the core. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_crowds.py`.

- **Kind:** other promise. Under a kernel's limit it would be killed, and probably again at each start.
- **Promises** 62 and 51.
- **Steps.** Three nodes with `--memory 192MiB`. Submit 990 small jobs, which are all admitted and `running`. Kill one node, and start it.
- **Expected:** it stays near the 70 MiB that it had before, and that the others have. **Came:** 284 MiB for the node and its children, by `users.held_by`. With `--memory 256MiB` and the leader restarted it was 459 MiB of anonymous memory. Fifteen seconds later the node's own process still had 417 threads and 198 MiB.
- **Repeated** 3 of 3 (284, 302 and 459 MiB). With 512 MiB the one sample was 452. The control has 20 jobs.
- **Cause.** A node that comes to many jobs at once opens all their programs at once. `Programs::get` asks for each, and the pools `open` in `crates/node/src/driver.rs` and `quarantine/serve.rs` have `usize::MAX` threads. So there is a thread for each job in the node and another in its child, each with memory that no plan counts. A node that joins should do the same.
- **A fix that has yet to be measured.** A node now opens eight programs at a time, and two more for each that has stalled (`crates/protocol/src/runtime/openings.rs`). The test on real processes has not been run with that.

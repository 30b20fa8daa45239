# TC3. One user's many jobs slow another user's job 25 times

**Found by** a tester of the core. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_crowds.py`.

- **Kind:** other promise, near a standstill. No fault is needed, and the jobs are within the limit of 1,000.
- **Promises** 81 ("users get equal time, however many jobs each has") and 702.
- **Steps.** Three nodes of one thread. Bob runs one job of 36 tiles. The operator submits 990 jobs of four small tiles.
- **Expected:** Bob goes as fast as beside 8 of those jobs. **Came:** 7 rounds in 8 s, against 179. Another job of his took 5.5 s beside 8, and had not ended after 40 s beside 1,000. The whole cluster does less: 900 rounds a second with 20 jobs, 300 with 200, and 50 with 600, while each node uses over a core. Over 90% of the jobs stay in round 0, and after 24 s show as `paused`, "waits for n1, n2, n3 to read and solve tiles".
- **Repeated** 3 of 3. The control has 16 jobs.
- **Cause,** from reading; no profile was taken. `Node::flush` calls `Worker::schedule` (`crates/protocol/src/worker/schedule.rs`) after every input. That goes over all runs many times: about ten passes in `budget`, `load_logs`, a sort that clones each `Claim`'s place, and `take_step` and `grant` twice for each job. All admitted jobs get runners at once, though only a few can have a thread. The time is the protocol thread's, so no user's clock is charged.
- **Proposed fix.** Keep the budget until a run comes or goes, and the line of jobs sorted; stop once no thread is free, and keep a set of the runs that have a step to take. Or have the leader keep a user's fresh jobs `queued` beyond a few for each thread, which would mend TC4 too.

# TC7. `fetch` of a running job gives up after a minute while its rounds are being made again

**Found by** a tester of the core. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_crowds.py`.

- **Kind:** other promise.
- **Promises** 24, 29 and 10. http-api.md: commands give up after a minute "unless a lost result is being made again".
- **Steps.** A job has saved 400 rounds and is still running. Its copies are lost, and making them again takes over a minute. Run `fetch`.
- **Expected:** it waits while that gets further, as it does if the job was cancelled first. **Came:** exit 1 after 60 s: "some outputs of round 255 are out of reach, or being recomputed".
- **Repeated** 2 of 2. Like its model in `test_remaking.py`, it must outlast the minute.
- **Cause.** `Job::recomputing` in `crates/protocol/src/control/leader/jobs/standstill.rs` demands `committed.has_ended()`. So `Remote::watch_recomputing` never renews the client's patience.
- **Proposed fix.** Drop that condition.

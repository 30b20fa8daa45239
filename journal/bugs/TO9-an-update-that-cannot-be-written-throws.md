# TO9. An update that cannot be written throws its answer away

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/test_open_operating.py`.

- **Kind:** other promise. **Promise:** 262; outputs.md, "When writing fails", which makes no exception.
- **Steps:** label a map or a series. Leave its disk too little room, and run `--update` with pins, in one process.
- **Expected:** "the answer is saved as ...", as without `--update`. **Came:** exit 1, "No space left on device", and nothing is saved. The update of a series "saves no time" (series.md), so a whole job is lost.
- **How often:** always, for one map and for a series.
- **Cause:** `cli/src/commands/run/mod.rs` skips the rescue for `files.update`: "An update is nothing without its parent, and is soon made again". Neither need hold for a series.
- **Proposed fix:** rescue a series' update like a run. For one map, write parent plus woken tiles under `TMPDIR`, or keep the job's state there and name the `fetch --state` that publishes it.

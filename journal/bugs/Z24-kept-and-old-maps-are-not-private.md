# Z24: a kept version, and a map of 0.3.0, are still another user's input

**Kind:** security. Promise 121, and security.md: a published map "is an input only for those who may see its job". **Found by** a tester of recoveries. **Caused by a fix:** no; d1b66c64 is incomplete.

**Steps.** In both cases Bob's job is admitted, and runs on a result whose job he cannot see.

1. Ada's private job publishes `map.tif`. Her next job, which she shares with Bob, replaces it. Bob names `.seamline/map.tif/kept/1-.../map.tif` as his model. The page of Q34 admits this case, but neither security.md nor the known issues do.
2. Ada's job publishes `map.tif` under 0.3.0. The cluster is upgraded. Bob names that map. No document admits this. A map of 0.4.0 is rightly refused.

**Cause.** `Authorship::add_output` takes only the log's `current` and `replaced`, and `replaced` is cleared at the install. A map of 0.3.0 has no log at all, though the cluster knows its owner from the rows that the upgrade left (`unlogged::Ownership`).

**Likeliest fix.** For a file under `kept/`, take the author of `State::previous`. For a name without a log, ask `Registry::rights_to_outputs`, and refuse one that was only another user's. Otherwise list both under "What this does not do".

**Tests.** `test_a_kept_version_goes_by_its_own_job`. The second case has none yet. The corpus `outputs` would serve.

**Fixed.** A file among the kept versions goes by the author of the previous version too. The map of 0.3.0, and versions that were set aside earlier, are **still open**.

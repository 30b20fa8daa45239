# Z24: a kept version, and a map of 0.3.0, are still another user's input

**Kind:** security. Promise 121, and security.md: a published map "is an input only for those who may see its job". **Found by** a tester of recoveries. **Caused by a fix:** no; d1b66c64 is incomplete.

**Steps.** In both cases Bob's job is admitted, and runs on a result whose job he cannot see.

1. Ada's private job publishes `map.tif`. Her next job, which she shares with Bob, replaces it. Bob names `.seamline/map.tif/kept/1-.../map.tif` as his model. The page of Q34 admits this case, but neither security.md nor the known issues do.
2. Ada's job publishes `map.tif` under 0.3.0. The cluster is upgraded. Bob names that map. No document admits this. A map of 0.4.0 is rightly refused.

**Cause.** `Authorship::add_output` takes only the log's `current` and `replaced`, and `replaced` is cleared at the install. A map of 0.3.0 has no log at all, though the cluster knows its owner from the rows that the upgrade left (`unlogged::Ownership`).

**A first fix** judged a kept file by the author of the previous version too. That left versions that were set aside, the maps of 0.3.0, and [the pieces of an earlier `.vrt`](U202-the-pieces-of-an-earlier-vrt.md).

**Fix.** A file's path tells which version or draft it is of, and the log tells who wrote that (`Log::authors_of`). Where the log does not know, the user must see the jobs of all its recent versions and the claim's author, and the rows that the upgrade left must name nobody else. Those rows have no jobs, so a map of 0.3.0 is an input for its owner alone. Others upload it, if they can read it.

**Tests.** `test_a_kept_version_goes_by_its_own_job`, `test_an_earlier_version_stays_private_however_many_shared_ones_follow`, `test_a_map_from_before_the_logs_is_no_other_users_input`.

**Cost.** A few more reads of the log for a kept version.

# T602. An update keeps what an earlier release's merging has broken

**Found by** a tester of upgrades. **Kind:** a wrong answer with exit code 0.

**Steps.** Label with 0.5.0, `never_beside` and `--min-area 20`, and update the map with this release. Of 570 forbidden contacts, 73 stayed, where a fresh run has none.

**Cause.** A dormant tile keeps its parent's merged labels, and those of 0.5.0 have the faults [M601 and M602](M601-a-later-step-undoes-a-promise.md). Only the changelog said to label again.

**Fix.** Every tile wakes if the parent was merged and its proof is older than that repair. That costs one full solve for each such map.

**Not chosen.** To refuse the update under `never_beside` misses the classes that were ruled out, which any scores can have. To refuse it for every merged map would stop scripts that work.

**Test.** `tests/maps/test_earlier_merged_maps.py`, on two maps that 0.5.0 wrote.

# TO3. After one killed writer, no later one can publish on a disk that has room for three maps

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_full_disks.py`.

- **Kind:** other promise; the output is stuck until somebody deletes hidden folders by hand. **Promise:** 44, 101, K-20 ("what a killed writer leaves is removed by the next"), 688.
- **Steps:** size a disk for 3.25 maps, as outputs.md says. Runs succeed. `kill -9` one run when it has written about half of its `.zarr` or `.vrt`. Run it again, any number of times.
- **Expected:** the next writer removes the leftovers, and succeeds.
- **Came:** every later run solves the job and exits with 1, "No space left on device". `seamline versions` neither frees nor lists the dead draft. By reading, each further kill adds another, so a nightly job that is killed by a time limit fills any disk.
- **How often:** always, for `.zarr` and `.vrt`. A run that finds no room for its commit record left its whole draft too, without any kill (seen once).
- **Cause:** `Log::collect` discards only drafts with `State::has_ended`, which a killed writer's claim gets only from a later *commit*. That commit needs the room.
- **Proposed fix:** on ENOSPC, withdraw the earlier open claims (this writer would overtake them anyway), discard their drafts and try again. Or have a command hold a lock on its draft, so that the next writer or `versions` can tell that it is dead. List such drafts in `versions`.

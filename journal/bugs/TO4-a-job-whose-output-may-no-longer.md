# TO4. A job whose output may no longer be written stays `publishing` for good, and cannot be cancelled or forgotten

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_full_disks.py`.

- **Kind:** hang, after a plain act of the operator. **Promise:** 266 ("a job whose output cannot be written fails with the reason"), 391, K-22.
- **Steps:** submit `--detach -o out/map.tif`. While it is being solved, restart the nodes without that `--allow-write` (the folder stays under an `--allow-read`). Or remount the share read-only.
- **Expected:** `failed`, as when the folder is removed or cannot be read either.
- **Came:** `publishing`, "the operator has not allowed jobs to write there", for as long as it was watched (35 s). `cancel` exits with 0 and changes nothing. `forget` exits with 2, "wait, or cancel it first". Not one byte of the map had been written. By reading, only giving the right back ends it.
- **How often:** always, in both forms.
- **Cause:** `Attempt::publish` records `Pending(1)` once it can *read* its claim, before any write has worked. From then on `Abandoning` needs a `Withdrawal` in the output's log, which can never be written.
- **Proposed fix:** record `Pending(1)` only after a first write there has worked, or better only just before the commit is appended: until then no process can commit without the leader's word, so a job can end without a record. That would mend most of TO2's state too.

**A design that was drafted, and not built,** would end TO2 and TO12 too. A publisher commits only once the ledger records that it is nearly done. Before that, the job can clear its parts and end without a record in the output's log.

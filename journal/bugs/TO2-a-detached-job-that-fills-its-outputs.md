# TO2. A detached job that fills its output's disk stays `publishing` for good, keeps the disk full, and cannot be cancelled or forgotten

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_full_disks.py`.

- **Kind:** hang, from an ordinary fault. **Promise:** 266, 264, 44, 391 and K-22 ("`cancel`, `forget` always work").
- **Steps:** `label ... --detach -o DISK/map.zarr` on a disk (a tmpfs) that is too small for the map.
- **Expected:** `failed`, with the reason, and its pieces removed.
- **Came:** if the job's own pieces take the last block, it is `publishing` for as long as it was watched (over 45 s), at "0% written ... No space left on device". `cancel` exits with 0 and changes nothing. `forget` says "wait, or cancel it first". Its pieces keep the shared disk at 100%, so nobody else can write there.
- **How often:** 3 of 21 disk sizes with chunks of 36 KiB; always with files of one block. Otherwise the piece that failed frees enough for the record. Any other writer that takes that slack has the same effect, by reading.
- **Cause:** `Draft::give_up` must append a `Withdrawal` before it discards, and that record needs a block. A command has the way out in `abandon` ("A full disk takes no record"), but `Draft::withdraw`, which the publisher uses, has none. So the pieces wait for the record, and the record for the pieces' room.
- **Proposed fix:** make the withdrawal need no room. Write its file beside the claim in advance (or a ballast that is freed for it). Or, on ENOSPC with an open claim, discard the parts first: a commit without its parts is already handled as lost.

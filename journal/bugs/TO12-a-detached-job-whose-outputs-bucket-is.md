# TO12. A detached job whose output's bucket is full never says so, and neither fails nor can be cancelled

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_full_disks.py`.

- **Kind:** hang with a false reason. **Promise:** 266, 16 and 17 (a waiting job gives its reason), 391.
- **Steps:** `--detach -o s3://bucket/out/map.zarr`, on a mock store that answers every PUT with 507 at once when its quota is reached.
- **Expected:** "the store is full" within 30 s, as for the cluster's own store, and then `failed`.
- **Came:** `publishing` for all 9 minutes that it was watched. The reasons were "it has made no progress for 24 s" (unchanged for minutes), "NODE has said nothing of its piece for a long time" and "its storage does not answer". A `cancel` after 6 minutes changed nothing, and its chunks kept the bucket full. The same as a command fails with the 507, but only after about 9 minutes.
- **How often:** always (3 runs). With 403 in place of 507 the reason shows at once.
- **Cause:** `store/src/transport.rs` gives `NoRoom` only under `UNLESS_FULL`, which the state's writes set. An output's writes retry for 3 minutes in silence, so the child counts as silent, and a silence is no failure. The withdrawal then needs a write too, as in TO2.
- **Proposed fix:** use `UNLESS_FULL` for outputs, or pass each retry's cause on as `Note::Waits`. For the end of the job, see TO2 and TO4.

# A withdrawal that was never confirmed undid a later share

**Found by** a tester of stores, as a lead from reading.

**How it showed.** etcd committed an `unshare`, the store refused its attestation, and the machines were lost. After the recovery the owner shared the job again. When an old voter came back, the share was gone.

**Cause.** An old log was merged as if it might hold confirmed changes. With a store, whatever it has beyond the backup was never confirmed.

**Fix.** A recovery's identity lists the epochs whose backups it has restored. A log of etcd's from one of those changes no job that the cluster has, so a cancel or a `forget` cannot return either. Mirrors are still merged, since they hold only what was confirmed, and may know more than a store that has been put back.

**Test.** `test_a_withdrawal_that_was_never_confirmed_does_not_undo_a_later_share` in `tests/cluster/test_recovering_with_a_store.py`.

**Cost.** A new field in the identity, with up to eight epochs. A log from before those is merged as it was.

# O407: a repeated recovery trusted logs that had imported nothing

**Found by** a tester of the operator's tools.

**How it showed.** The only survivor that had a revocation died during the recovery. The second recovery suspended nobody, and the revoked token worked.

**Cause.** Half of the *new* etcd's voters had their logs, which was taken for proof.

**A fix that is not merged.** A node notes on its disk that it has followed a leader of its identity. Unless some survivor has, the logs count only if every survivor of the last recovery is there with its disk.

**Open.** There was no time to test it in full. The expected failure is in `test_flawed_recoveries.py`.

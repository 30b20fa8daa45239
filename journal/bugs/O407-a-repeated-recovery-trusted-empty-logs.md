# O407: a repeated recovery trusted logs that had imported nothing

**Found by** a tester of the operator's tools.

**How it showed.** The only survivor that had a revocation died during the recovery. The second recovery suspended nobody, and the revoked token worked.

**Cause.** Half of the *new* etcd's voters had their logs, which was taken for proof.

**Fix.** A node notes on its disk that it has followed a leader of its identity. Unless some survivor has, the logs count only if every survivor of the last recovery is there with its disk.

**Test.** `test_the_logs_of_a_recovery_that_was_cut_short_vouch_for_no_token`.

**Cost.** A small file. A recovered cluster of an earlier release has none, so a recovery during its upgrade may suspend tokens without need.

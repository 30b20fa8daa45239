# A5, A6, A7. A recovery stopped, or ignored, the other side

**How it showed.** `cluster recover` on one cut-off node stopped the healthy quorum for good, with all that it had confirmed (A5). Two recoveries at once (A6) or apart (A7) left two clusters that ignored each other.

**The cause.** A node that was no listed survivor had to exit, and identities were compared only by their count of recoveries.

**The fix.** Identities are ordered by that count and then by their nonce, and every node adopts the greatest. If its mirror or its old member has something that etcd lacks, the leader names it as the `latecomer` in etcd and
steps down, and the next leader merges as after a recovery. No operator is needed. A node deletes its old member's data only once a leader has checked its mirror. The file `superseded` is gone.

The users are now a set of sealed rows, one for each token given or revoked, so two sides merge by union and no revocation is lost.

**Tests.** `tests/cluster/test_recoveries.py`; `what_a_recovery_lost_is_merged_in_from_a_survivors_old_disk` in the simulator.

| Replaced, since it demanded that a node exits | Its successor demands |
|---|---|
| The end of `test_a_quorum_that_is_gone_for_good_...` | The node stays up, never starts its old member, takes the new identity and vouches for every job |
| `test_a_whole_quorum_that_comes_back_after_a_recovery_stops` | The same of all four, and that a job and a result which only they had are served by every node |
| The simulator's `a_survivor_whose_old_disk_holds_what_the_recovery_lost_stops`, and its path "a node of an old identity stops" | The lost job is restored, and etcd goes on serving. Once a latecomer has been met, the referee lets a cancelled job gain the rounds that it brought |

`test_an_ended_jobs_reports_outlast_a_recovery_...` now also reads an error that comes inside the stream, after `waiting` lines. It demands the same error.

**The cost.** A latecomer with something new costs one change of leader, and unfinished jobs get a `recovered` event. The formats of the users, the identity, the leader's key and the nodes' reports have changed.

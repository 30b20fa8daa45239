# A9. A user's etcd that was restored from a snapshot showed an earlier state

**How it showed.** Only nodes that had been down since the snapshot came back, and they denied a job.

**The cause.** Only a node's memory or mirror could notice.

**The fix.** The Raft index less the revision never falls, but `snapshot restore` keeps the revision and begins a new log. That difference is noted in etcd with the identity, and a node that finds a smaller one halts etcd.
A restore by copying etcd's folders back leaves no such trace, and is [A18](A18-a-majority-goes-back.md).

**Test.** `test_a_users_etcd_that_is_restored_from_a_snapshot_shows_no_earlier_state`.

**The cost.** One more key, and a call to `maintenance/status` whenever a node looks for the leader in the user's own etcd.

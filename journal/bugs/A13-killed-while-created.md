# A13. A cluster that was killed as it was created needed `recover`

**How it showed.** Nodes were killed after they had the identity, and before etcd had it. They then said that etcd was empty, or that its data was gone.

**The cause.** The order to create was dropped before etcd had the identity.

**The fix.** The founder keeps the file `founding` until etcd has the identity and all first voters run. With that file and no such etcd, it recovers the cluster once all who took part are back. The same finishes a recovery that was cut short.

**Test.** `test_a_cluster_that_is_killed_as_it_is_created_comes_up_by_itself`.

**The cost.** One small file, for a second or so.

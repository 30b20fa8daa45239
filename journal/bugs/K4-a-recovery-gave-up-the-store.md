# A recovery by a node without `--store` gave up the cluster's store

**Found by** a tester of stores.

**How it showed.** The only survivor was started without the flag. The recovery succeeded, denied a confirmed job, and let a revoked user in.

**Cause.** Only etcd recorded the store, and a recovery begins a new one.

**Fix.** Each node notes the store on its disk when it sees a leader with one, and says so in its greetings. A node without that store can neither recover the cluster nor claim to lead it. The founder of a recovery tells the other survivors.

**Test.** `test_no_survivor_gives_up_the_store_for_want_of_its_flag`.

**Cost.** One small file, `etcd/store`.

# G2: many shards took the nodes past their memory

**Found by** a tester of guards.

**How it showed.** A job of 48,400 shards was admitted on three nodes of 256 MiB, which passed that in round 1.

**The cause.** A plan counted a shard only on its runner. With 19,600 shards instead of 128, a worker held 2.3 kB more for each, a core node 5.7 kB and the leader 7.5 kB.

**The fix.** Beyond 4,096 shards, a plan counts 3 KiB for each on every node, and 4 KiB for each copy. Such a job gets fewer shards if those fit, and is otherwise refused. That job now gets 15,313, and in three rounds no node passed 181 MiB.

**What is left.** The room for one shard of the worst data is still reckoned without the list. With it, a huge job on small nodes got ever more shards.

**The test** expected a refusal. It is now `test_a_job_gets_no_more_shards_than_the_nodes_can_list`.

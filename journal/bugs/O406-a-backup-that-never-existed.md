# O406: a recovery waited for a backup that had never existed

**Found by** a tester of the operator's tools.

**How it showed.** A voter was lost in the restart that adds a store. `cluster recover` asked for the arbiter to be put back, and the cluster served nothing.

**Cause.** An operator's recovery needed a backup whenever the node had a store.

**Fix.** It needs none if no survivor knows of a store, the store has no arbiter of this cluster's, and the survivors are known to be up to date. One of them must have served under this release, since earlier ones left no note of their store. Such a recovery waits for unreadable disks, as any without a store does.

**Test.** `test_a_voter_may_be_lost_in_the_restart_that_adds_a_store`.

**Cost.** None. Survivors that may be behind still wait for `--skip-unreadable`, or for a start without the flag.

**A second fix.** The finder's own test, in `tests/cluster/test_adding_a_store_without_a_voter.py`, still failed. A node looked only once a second whether it had served, so a new cluster could confirm a job and die before any had noted that. A node without a store now notes it when it helps to create the cluster, and every node looks twenty times as often while it follows no leader.

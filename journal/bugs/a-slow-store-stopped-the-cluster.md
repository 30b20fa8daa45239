# A store that took 4.5 s for each answer stopped the cluster

**Found by** a tester of stores, as a lead.

**How it showed.** No leader confirmed anything.

**Cause.** An attestation was repeated after 4 s, and the earlier answer then ignored. And an answer counted only while its lease of 4 s lasted.

**Fix.** A request that was sent after a transaction confirms that transaction without any lease, since the arbiter has accepted the leader after every request in it had arrived. A node gives the arbiter three times as long as its last answer took, even if that came after its term.

**An option that lost.** To double the wait with each leader that fails would be simpler. But it would also keep the lead on a node that is merely cut off.

**Test.** `test_a_store_that_takes_longer_than_a_failure_timeout_still_serves` in `tests/cluster/test_poor_stores.py`.

**Cost.** After a slow answer, a leader that loses the store keeps its office for up to two minutes.

# A missing bucket, and keys that may not list, were not refused

**Found by** a tester of stores, as a lead.

**How it showed.** `cluster up` had not ended after 70 s on a bucket that did not exist. Keys that could not list were accepted, and after a change of leader a job waited for its copies.

**Cause.** The probe listed nothing, and `cluster up` only waited for a leader.

**Fix.** The probe lists. `cluster up` tries a new store itself, before it stops or starts any node.

**Test.** `test_cluster_up_refuses_a_store_that_cannot_be_used` and the one after it in `tests/cluster/test_poor_stores.py`.

**Cost.** One more request in each probe.

# K7: a lost id disowned every result

**Found by** a tester of stores and workers.

**How it showed.** The object `seamline-state/id` was deleted while the nodes were stopped. Afterwards every earlier job was "kept in another store" for good.

**Cause.** A node that found no id drew a new one, and no message showed the old.

**Fix.** The arbiter has a copy, from which a probe puts the id back. If that is gone too, [the cluster waits and names the id](K13-a-leader-with-another-store.md).

**Test.** `test_a_lost_id_is_put_back` in `tests/cluster/test_faults_of_the_store.py`.

**Cost.** One listing when a store is first used.

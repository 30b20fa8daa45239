# K8, R3: a full store cannot be freed (open)

**Found by** a tester of stores and workers, and independently by a tester who checked a record of clients' requests.

**How it showed.** Run jobs until the store's quota or disk is full, so that it answers every PUT with 507. There is then no leader. `forget`, `cancel`, `user revoke` and `fetch` all fail, until the store is given room. Nothing is lost.

**Cause.** Every change, and every new leader, must first write the arbiter. The collector deletes only after a confirmed `forget`. A paused job's packs are sent again without end, and take any room that appears.

**Likeliest fix.** Keep an object of ballast, which the leader deletes when an attestation is refused for room, and hold back packs until it has been put back. The store's client must first pass a 507 on as an error of its own kind: it now repeats the request, so the protocol sees only silence. This was not tried, for want of time.

**Test.** `test_forgetting_frees_a_full_store` in `tests/cluster/test_faults_of_the_store.py`. It is expected to fail.

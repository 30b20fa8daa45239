# C7: a share that a node has missed

**Found by** a tester who recorded clients under faults.

**How it showed.** A node that was cut off answered 403 for a job that had just been shared, which ends a command for good.

**Cause and fix.** Those of [C8](C8-a-share-that-a-node-has-not-seen-end.md): an unconfirmed share now decides nothing either way, and the answer is 503.

**Test.** `test_a_node_that_is_cut_off_does_not_deny_a_share_that_it_has_missed`, which was expected to fail.

# S5. A revoked operator could recover from a node that was cut off

**How it showed.** The node had missed the revocation, and took `POST /v1/recovery` from that token. With [A5](A5-A6-A7-nobody-is-left-out.md), that destroyed the cluster.

**The cause.** Without a leader a node went by its own table of users, for every role.

**The fix.** To do more than look takes a table that the leader has confirmed within 5 s. Without a leader only the first operator's token, which cannot be revoked, may recover.

**Test.** `test_a_revoked_operator_can_only_look_on_a_node_that_is_cut_off`.

**The cost.** Other operators cannot recover, and uploads and checks get 503 while there is no leader.

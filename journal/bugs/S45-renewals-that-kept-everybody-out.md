# S45. One user's renewals kept everybody's requests out

**How it showed.** While one user asked to renew blobs and hung up, the operator got 503 with "this node has too many requests waiting". That would also refuse a `cancel` or a revocation.

**The cause.** The protocol holds 4,096 requests for all clients together. Each request to renew makes eight of them, and they stay for up to 24 s after their client has gone.

**The fix.** A node renews 32 blobs at a time, and 16 for one user. A renewal keeps its turn until the protocol has answered.

**The test.** `test_budget.py::test_one_users_renewals_leave_room_for_anothers_requests`.

**The cost.** When one user submits more than two uploaded models to a node at once, their renewals take turns.

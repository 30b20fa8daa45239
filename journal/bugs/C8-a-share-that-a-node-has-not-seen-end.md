# C8: a share whose end a node has missed

**Found by** a tester who recorded clients under faults.

**How it showed.** A node that was cut off went on showing a job's status after `unshare` had been confirmed.

**Cause.** Without a leader, a node judged by its own copy of the job's sharing. Our checker excused such nodes.

**Fix.** `Service::sees` counts a share only in a status that the leader has confirmed. That covers statuses, lists, logs and each batch of a stream. Without a leader, anybody but the owner, an operator or a viewer gets 503. `tools/promise_check` now holds every node to a withdrawal from its answer on.

**Test.** `test_a_node_that_is_cut_off_does_not_go_by_a_share_that_has_been_withdrawn`.

**Cost.** A shared job cannot be seen while there is no leader. Whoever follows another's job costs one question to the leader for each batch of events.

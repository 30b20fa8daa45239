# A17. A node answered from an old disk

**How it showed.** The only node that was up, on an old disk, said that an ended job was at round 12.

**The cause.** The mirror was hidden only if it was from before a recovery.

**The fix.** After every start it is hidden until a leader has checked it, or the node has merged the mirrors of a majority of the voters. Until then clients get 503 with the reason. A client that follows a job now reports each new reason, and not only the first.

**Test.** `test_a_node_on_an_old_disk_catches_up_before_it_answers`.

**The cost.** A restarted node that reaches neither gives no unconfirmed status. With the user's own etcd it needs a leader. There are two new messages.

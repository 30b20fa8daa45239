# A removal that blocks
<!-- The cluster: Why etcd's leader stood still when a silent voter was removed -->

**The problem.** When voters fell silent 5 s apart under load, the quorum was lost in about one such fault of four. [Two fixes](voters-in-doubt.md#silence-that-nobody-counted) had made silence count sooner, and changed nothing.
We had guessed from the nodes' logs alone, since our members of etcd log only errors.

**The evidence.** We ran the failing check again, with a wrapper that has etcd log everything. A member logs `stopping remote peer` and `stopped remote peer` when it applies a removal, and those are usually under 40 ms apart.
At the second removal the leader logged only the first. It went on hearing the others, but sent nothing. They elected another after 0.8 s, and it was still stuck when its own power was cut.

etcd's source explains that. To stop a peer, a member first waits for the goroutine that writes entries to it, and cannot send to anybody meanwhile. If the peer has let the socket's buffer fill, that write lasts until its deadline, 5 s after it began.
So the cause was never the load on the processors. It is the *bytes that are committed* in the 3 s before the removal, which is why the tests of idle clusters passed.
With four voters, one of them stuck and the next one dead, nothing can be removed until the stuck one is back and an election is over, and by then the third dies.

To confirm it, we froze a follower in an idle cluster and wrote 6 MB. In both runs the leader stood still for 2.5 s, and was deposed.

| Option | Why, or why not |
|---|---|
| Wait with the removal until the write has timed out | That may be 8 s after the death, and we promise to outlast one in every five |
| Hand over the lead first | The old leader still applies the removal, and is as stuck as a follower |
| Add the successor first | There may be none |
| A flag of etcd's | 3.4 has none for that deadline |
| Relay the peers' port through the node | It needs no privilege. But every vote would pass through a second process, and a member whose node is frozen would look well while it reached nobody. Not built |
| **Set `TCP_USER_TIMEOUT` on the member's listener** | Chosen. The node is the member's parent, so `pidfd_getfd` gives it the socket. The kernel ends a stream after 1 s of vain repeats, well before the removal |

A thin link is not affected, since the limit counts only the time without any acknowledgement. After a short cut, etcd sends by single requests until the peer has opened its stream again.

**What is left.** `pidfd_getfd` needs Linux 5.6, and a container's filter may forbid it without `CAP_SYS_PTRACE`. The node then warns once, and behaves as before. To put off a removal while `/proc/net/tcp` shows a full stream would need no privilege, but has the fault of the first option above, so it was not built.

**A wrong guess.** In a failed test's log a commit came a second after a removal, and we took that for the same stall. It was a revocation, which waits until a silent node is given up.

**After the fix,** the first two faults of the same seed broke no promise, and the longest of 49 stops of a peer took 26 ms. Ten nodes, of which one froze every 5 s, finished their job and never stood still for over 4.2 s.

**A later review of what is left (T4).** A node can see the full stream without any privilege, but cannot end it: destroying a socket through netlink needs `CAP_NET_ADMIN`, and etcd takes no listener from its parent. So the relay in the table is the only fix that we know. It would change the path of every vote to mend a pause that loses nothing, and was not attempted.

# H99. A stream's first line waited behind a thawed node's backlog

**How it showed.** In [the check of the promises](../the-promise-checks.md) at e2307ebf, with seed 717909, two streams of the check's 40,633 waited 1.36 and 1.25 s for their first line. Promise 30 says 1 s.
Each was opened just after its node had thawed from a freeze of 42 s, while the node answered a backlog of over 100 connections. The machine had a load of up to 400 on 32 cores. Both streams then went on.

**The cause.** A node with up to eight threads serves all its connections on one, each in turn. So a stream's request, and then its timer, waited behind every other connection's requests or handshake.
And [H60's](H60-a-late-line-from-a-new-leader.md) 0.5 s began only once the request had been read.

**The fix.** Handshakes of TLS, and a connection's requests after its first, now wait in queues of their own, from which a few at a time go on (`Turnstile` in `crates/node/src/net/socket.rs`). So timers and new requests are soon served.
Streams have a separate queue. On Linux, their 0.5 s count from when the kernel got the request.

The wait for the leader's word on a user's token still counts from when the request is read, since a shorter one could let a revoked token look. A node that is not run at all for half a second is frozen, as in H60.

**The test.** `test_a_streams_first_line_does_not_wait_for_the_backlog_of_a_thawed_node` in `tests/cluster/test_waiting.py` pins a node without a quorum to one core, beside eight busy processes.
It freezes the node, fills 600 connections, thaws it, and asks for a stream as soon as the node answers again. The machine had a load of 70 to 240 on 32 cores.

| On each connection | The first line took | With the fix |
|---|---|---|
| 100 requests | 1.38 to 2.56 s | 0.50 to 0.53 s |
| The start of a handshake | 2.59 to 3.69 s | 0.54 to 0.59 s |

That backlog is far larger than the check's, so it does not prove that a backlog was the cause there.

**The cost.** On a busy node, more streams begin with `waiting`. A new connection still waits for earlier ones to be accepted, and a handshake for earlier handshakes.

# H99. A stream's first line waits behind a thawed node's backlog

**This bug is open.** It costs time, and loses nothing.

**How it showed.** In [the check of the promises](the-promise-checks.md) at e2307ebf, with seed 717909, two streams of the check's 40,633 waited 1.36 and 1.25 s for their first line. Promise 30 says 1 s.
Each was opened just after its node had thawed from a freeze of 42 s, while the node answered a backlog of over 100 connections. The machine had a load of up to 400 on 32 cores. Both streams then went on.

**The cause, as far as it is known.** [H60's](H60-a-late-line-from-a-new-leader.md) 0.5 s begin when `gate::pass` first runs for the request. The time until the connection is accepted and its request is read does not count.
A node with up to eight threads serves all its connections on one, so a backlog probably delays that start. It may also delay the timer once that is due. We have not measured which of the two took the time.

**The fix to try.** Count the 0.5 s from when the request reached the machine, by the kernel's stamp (`SO_TIMESTAMP`, or `tcpi_last_data_recv`), and not from `Instant::now()`. The time of `accept` is not enough, since the wait may come before it.
That saves at most 0.5 s. For a longer backlog, new connections and first lines must also be served ahead of it. Neither has been tried.

**The test.** `test_a_streams_first_line_does_not_wait_for_the_backlog_of_a_thawed_node` in `tests/cluster/test_waiting.py` pins a node without a quorum to one core, beside eight busy processes.
It freezes the node, queues 100 requests on each of 600 connections, thaws it, and asks for a stream as soon as the node answers again. We saw it show the bug:

| Connections in the backlog | Busy processes | Runs | The first line took |
|---|---|---|---|
| 600, as in the test | 8 | 5 | 1.38 to 2.56 s |
| 1 | 8 | 2 | 0.50 to 0.51 s |
| 600 | 0 | 3 | 0.63 to 0.65 s |
| 1 | 0 | 1 | 0.50 s |

So it takes both a backlog and a scarce core. The test's backlog is far larger than the check's, so it shows that a backlog can break the promise, and does not prove that one did so there.
These runs had a load of 70 to 100 on 32 cores. A faster core may clear the backlog in time, so the test is allowed to pass.

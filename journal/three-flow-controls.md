# Three flow controls
<!-- The cluster: Why our own congestion window stays -->

**The problem.** A message passes our own fragments and congestion windows, then HTTP/2's windows, then TCP's. Could a library do it
all, so that ours could go?

We took our windows out (61a4a2e), leaving only a fixed limit of 2 MiB in flight to each peer, and ran
`benches/thin_links.py --seed 41 --runs 1` on links of 10 Mbit/s. Each figure is one run on a busy host.

| Seconds for `learn`, then `label` | Six nodes with a link each | Four nodes on one link |
|---|---|---|
| **Our windows, on cubic** | 40, 5.2 | 163, 20. The lead never changed |
| HTTP/2 and cubic alone | 48, 9.5 | Stopped after 200 s. The lead had changed twice |
| HTTP/2 and BBR alone | 47, 12 | Stopped after 200 s. The lead had changed four times, and a live node was taken for dead |

**Ours stays.** It does what no controller of a single connection can: one window covers all of a node's peers, and keeps the queue
that heartbeats and etcd share with them short. It also knows which message is in flight, so that a repeated request is not
answered twice, and it runs in the simulator.

QUIC was not built. It would replace TCP and HTTP/2 by one layer, but its congestion control is for one connection too, so we expect
it to fail as BBR did. What could go is the middle layer, since HTTP/2's window only repeats ours. That would save
[some microseconds a packet](the-transport-between-nodes.md#grpc-or-plain-tcp), and cost us the shared port, the pings and the limits
that the tests attack with a stock client.

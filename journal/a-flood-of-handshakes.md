# A flood of handshakes
<!-- The cluster: How a node serves its peers and its users while a stranger floods its port -->

A TLS handshake costs a node a key exchange and a signature, and costs a stranger one packet that can be sent again and again. The manual of 0.3.0 admitted that such a flood could stall a cluster.
`tests/cluster/test_handshakes.py` makes one on loopback: a process for each node, with 6,000 connections open. These are single runs on a heavily loaded machine.

| Design | From the leader's death to the end of a small job, flooded from the nodes' address and from another | A command from another address, median of 9 |
|---|---|---|
| 0.3.0: a node stops accepting when it has too many strangers | No job in 35 s, both times | 9.4 s |
| Always accept; addresses take turns; nodes have a queue of their own; each new connection evicts one old one | 5.9 and 16.3 s | 8.0 s |
| **The same, but evicting in batches, from the addresses that have the most** | 2.3 to 2.5 s | 0.48 s |

To stop accepting only moves the queue into the kernel, where everybody waits in one line. We had expected the fair turns to cure the client's wait too, and they did almost nothing:
the loop that accepts gave way to other tasks after every eviction, so it fell behind, and the client was still in the kernel's queue.

## Telling a node from a stranger

A certificate comes too late, after the costly part. An address is not enough, since strangers may share it, as on one machine or behind one gateway. A second port would have to be opened in every firewall, and can be flooded as well.
So nodes offer a secret, derived from the cluster's key, as a protocol's name in their first message. It opens nothing but the shorter queue. Whoever can read the traffic between nodes can copy it.

# The locked door
<!-- For its users: How to be secure with no step for each machine -->

Thirty people share a cluster that Slurm, Ray or Kubernetes starts on machines that nobody knows in advance. Security
that takes a step for each machine would be switched off. [docs/security.md](../docs/security.md) has the result.

## One secret, and nodes that sign their own certificates

| Option | Why not, or why |
|---|---|
| A certificate for each machine, signed beforehand | It needs the names first, and a way to renew |
| Nodes ask a seed to sign, with a join token | The first seeds have nobody to ask, and it is a protocol of our own |
| One certificate for all | etcd checks the name that it dials |
| **Every node has the authority's key, and signs for itself** | One file, the same everywhere |

The last gives up the revoking of one node. But a node is trusted with every job and with the store anyway. These options
were weighed, not built.

A client needs the authority too. Rather than a second file, each token holds its fingerprint, and a node shows the
authority's certificate in its chain. So one variable is all that a user has, and the token is never sent to a stranger.

## Users, when the store can be lost

Jobs outlive etcd, so users must. Signed tokens alone cannot be listed or revoked. A table of hashes alone makes a node
with an empty disk say 401 to a good token, and a client that follows a job takes that as final. So there are both: the
seal tells a forgery (401) from a token that the node has not heard of yet (503, which clients wait out), and the table,
whose rows are only added or revoked, is merged between the store and every disk.

## Roots

The fence is one for the process, not an argument: four readers were being written at the time, and an argument can be
forgotten where a function that opens files cannot. There are no roots by default, which costs nothing in function since
the client uploads what the nodes refuse. That fallback had two holes, both found by reading. A node's answer was
waited for only 2 s and silence counted as yes, which had been harmless while refusals were rare. And each new reader
called the refusal "invalid" rather than "unreadable". Now one answer is waited for, and either word leads to an upload.

## What went wrong

- With client certificates, etcd 3.4 logs a warning for every call to its JSON gateway. It now logs only errors.
- A comment said that rcgen's default key is P-256, and nobody had looked. It is P-384, at about 9 ms a connection, and
  500 nodes on one machine never founded a store. Small clusters had shown nothing.
- rustls now marks its ring provider as deprecated, for having no post-quantum key exchange. We keep it, as the one
  provider that all our libraries share, and say so.

## What TLS costs

`cargo bench -p seamline-node --bench transport` gives the time of both ends together, for one packet at a time. The
figures without TLS are those of [the transport](the-transport-between-nodes.md); plain TCP took the same in both runs,
to within 4%.

| Packet | gRPC | gRPC over TLS |
|---|---|---|
| 100 bytes | 6.8 us | 7.6 us |
| 14 KB, a usual tile's record | 9.9 us | 16.0 us |
| 1 MiB | 545 us | 966 us |

That is 0.4 ns a byte. A record that crosses three times costs 18 us more, beside the tens of milliseconds that its tile
takes. A whole job was not timed with and without.

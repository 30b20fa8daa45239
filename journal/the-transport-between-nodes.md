# The transport between nodes
<!-- The cluster: How a frozen peer delays nobody else -->

The protocol asks little of the network: packets may be lost, late or doubled. What it does need is that sending never
blocks, that a dead or frozen peer delays nobody else, and that a heartbeat does not wait behind records. The design
named gRPC, with a warning to measure it before trusting it with borders.

All figures are from `cargo bench -p seamline-node --bench transport`, pinned to one core of a busy 32-core host, one
run. Both ends share a thread, so a time is the CPU of sender and receiver together.

## gRPC or plain TCP

| One packet at a time | gRPC (tonic) | Plain TCP, no framing |
|---|---|---|
| 100 bytes | 6.8 us | 2.8 us |
| 14 KB, a usual tile's record | 9.9 us | 3.1 us |
| 1 MiB | 545 us | 147 us |
| 14 KB at 10 Mbit/s | 11.82 ms | 11.78 ms |

gRPC costs three times what TCP does, and it does not matter: a tile takes tens of milliseconds to solve, and its record
crosses the network two or three times, for 30 us. So gRPC stays. For that price we have flow control, size limits and
errors that any client understands (the tests attack a node with Python's `grpcio`), one port for peers and clients,
and a place for TLS. There is one call and one message, so the two are written out by hand and nothing needs `protoc`.

## One connection or two

A heartbeat on a 10 Mbit/s link (a token bucket with up to a second of queue), with 2 MiB of records always waiting:

| The heartbeat goes | Median | Longest |
|---|---|---|
| behind the records, in one stream | 1,785 ms | 1,806 ms |
| on a TCP connection of its own | 27 ms | 49 ms |

That is with one peer. A node has tens, so the first line would pass the failure timeout and a slow link would look like
a dead node. A second HTTP/2 stream on the same connection was not tried: it cannot overtake what is already in the
socket. The receiver's window is 256 KiB, to keep the link's own queue short, which both connections share.

## Dead and frozen peers

- A dead process refuses the connection. Its queue is thrown away, and it is tried again no sooner than 100 ms later.
- A frozen one stops reading. Its queue stops at 8 MiB, all queues of a lane at 48 MiB, and an empty queue always takes
  a packet, so frozen peers cannot shut out the others.
- Behind a partition, TCP would back off until a healed link stayed dead for as long again. `TCP_USER_TIMEOUT` gives
  such a connection up after 8 s.
- A stream whose peer leaves an HTTP/2 ping unanswered is ended: after 4 s, or 15 s in the bulk lane, where on a slow
  link the ping waits behind records.
- A stream is opened at its first packet and closed after 20 s of silence.

At first there were no pings, on the guess that TCP's timeout and the protocol's heartbeats left no case open. A check
from outside found one: a connection that was accepted during a 2.5 s partition and never read. TCP was content, the
heartbeats went into that same connection, and the node stayed cut off for the rest of the run, with 657 KB in its
queue. A peer that freezes and then loses power looks the same. Only an answer from the process shows that it reads.

The first version (d2e9d57) also cut messages into frames, checksummed them and dropped a message that was still in
the queue, against the collapse in which a slow link carries nothing but repeats. The protocol then turned out to do
all three itself, where the simulator can test them, so they were taken out here.

## The solver's priority

On one core the solver competes with the node's own threads and with etcd. In a cluster its threads run at niceness 10.
A 5 ms sleep and then 3 ms of work, beside a thread that never rests, took 12.0 ms at equal priority and 9.5 ms with
the solver lowered. That is less than expected: Linux already favours a thread that has slept, so niceness only stops
the work itself from taking twice as long. It is kept because it is free. One process alone does not lower itself, since
it would only lose to the user's other programs.

## Clients: no time limits

A request to a frozen node and an upload over a slow link look the same from outside, so no timeout suits both, and
sending a second copy after a delay would make the slow link slower. A request instead waits for as long as its node
answers `GET /v1/node`, which is asked twice a second meanwhile.

## Uploads: blocks of the grid, not pieces of the files

The first plan was to cut the files into chunks of a few MiB. But a tile's 256 rows lie a whole image row apart, so in
a wide model it touches 256 chunks for 23 MB: eleven times its size at 1 MiB a chunk, by arithmetic. Range reads with a
checksum on each page would mend that, and were half written, with placement and repair of their own. They were dropped
for something smaller: the client reads the grid in square blocks and sends each as one of the protocol's blobs. A tile
then reads only its own blocks, there is one kind of replication, and any format that the client can read can be sent.
The price is a limit of 9,000 blocks, about 50 GB with 180 labels, because their names travel with the job.

## What a node costs

128 idle nodes on one host (d940467), without etcd's own processes:

| | CPU | Private memory | Open files |
|---|---|---|---|
| a follower | 0.3% of a core | 10 MiB | 37 |
| the leader | 5% | 32 MiB | 407 |

Four fifths of that CPU is the thread that serves the sockets, not the state machine. An idle node has three threads: a
pool's threads start when there is work and end after 10 s without.

Eight one-thread nodes against one thread (`benches/local_cluster.py`; the whole command, with its labels written; the
same bits every time). Other work kept the 32-core host at a load of 35 to 55 throughout, and one thread alone varied by
a quarter from run to run, so these say little about the worst case. They should be repeated on a quiet machine.

| Mosaic | Commit | Efficiency of each run |
|---|---|---|
| 4096 x 4096 | about 2af0547 | 70%, 63% |
| 6144 x 6144 | 3c8ae9d | 86%, 80%, 69% |
| 8192 x 8192 | d940467 | 82%, 86%, 63% |

The bar is 70% for the worst run, so as measured it is missed. The nodes sent each other 0.7 bytes a pixel in the last
row. Fetching a 12000 x 12000 result from them into a file took 0.38 s and 25 MB.

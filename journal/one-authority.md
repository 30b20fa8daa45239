# One authority
<!-- The cluster: Why the second consensus protocol went, and how an etcd that is lost or has gone backwards is noticed and recovered -->

**The problem.** The first design let the nodes replace a lost etcd with no operator. That took a second consensus protocol beside etcd: a roster whose
majority witnessed all that a client saw, rulings to settle what two stores disagreed on, and ages to unmask an old disk. [Each look at it](the-small-side.md)
found a hole. The last one let two wiped seeds overthrow a healthy cluster of seven, and a job that was done went back to round 0. None of the five promises
needs any of it, so we removed it. This entry is about the protocol. The members of etcd have an entry of their own.

## What is confirmed
What etcd has committed, and nothing else. A fact used to pass through three hands at the leader: drafted, committed, and shown once most of the roster had
it on disk. The third is gone, and with it one sync on every node between a round's verdict and its report.

A read of etcd may be stale, so nothing rests on one. An answer waits for a transaction that began after its request. A new leader reads etcd under a
comparison with its own claim, so a stale member fails the comparison instead of hiding jobs. A node that concludes something from a read acts by a swap that
compares the value that it read.

## Noticing an etcd that has gone backwards
Every node keeps a *mirror* of the ledgers and the users, and writes it to disk in its own time.

| Option | Why not, or why |
|---|---|
| Fill etcd again from the mirrors, as before | That is the second protocol. To be safe it must know that it has heard enough mirrors, and then mirrors vote |
| Each node refuses to serve by itself | The others go on, and confirm things on top of the old state |
| Compare only a counter of transactions | Once the old etcd has counted past the node's number, the loss is invisible |
| Compare only the ledgers, at the next leader | It takes an election, some 6 s, in which the one node that knows may die |
| **Both, and whoever notices writes `halted` into the leader's key** | Chosen. Everybody pauses for the same reason, and it outlasts restarts |

The halt is a swap, which settles two races without a rule. A stale read cannot halt a sound cluster. Nor can a leader that has been replaced unawares, and
hears from a node that knows more than it does.

Nobody writes to an empty etcd but `cluster create` and `cluster recover`. That alone mends seed 79549, in which new nodes took an emptied etcd for a new cluster.

## Recovery
| Option | Why not, or why |
|---|---|
| The command collects the mirrors, merges them, and fills the new etcd | A second path for ledgers, outside the simulator, which a crash leaves half done |
| **The identity names its survivors, and the first leader waits for all of them** | Chosen. It uses the sessions that exist. Every step can be repeated |

The list of survivors also decides who adopts the new identity and who stops. So a survivor that meets the new cluster before the command has reached it does
not stop by mistake, and one that crashes on the way finishes by itself.

We wanted `recover` to vouch for a job where the survivors prove that no later round was confirmed. They cannot: the old cluster may have moved every replica
and gone on without them. So every unfinished job is marked, for good. The leader rebuilds the rounds that some surviving replica of *every* shard holds before
it answers. To go further would mean computing, for minutes, while all clients get 503.

Rulings went because one identity has one history. A cancel is now a flag in the job's fate. The fate carries the number of rounds that it follows, and a
copy that lacks those ignores it. So any copy, however damaged, is a true prefix of the history, and copies merge in any order.

## The users
They had a replication of their own, with its own majority. They are now one more value that the leader commits and the mirrors keep. Noticing, recovering
and simulating them needed no further code, and a thousand nodes no longer poll etcd for them. We overlooked that the old way also told
every node before it answered: on a loaded machine a revoked token then worked for a moment. The leader now waits until the nodes that are up report the change.

## One process alone
It used to keep a map in memory for a store, and restore that from its witness at each start. With nobody waiting for mirrors, it would have shown rounds that a
power cut could take back. We weighed a store in a file of its own, which needs a second log with its own compaction. Instead the mirror's disk is the authority
there: a transaction is a write to the mirror, and there is no election.

## What the simulator found
It now has a model of Raft under the real rules for voters, the user's own etcd with stale reads, and an operator. At a recovery the checks read the survivors'
disks, and hold every later answer to what they find.

| Bug | About one seed in | Fix |
|---|---|---|
| A power cut while a voter was being promoted left etcd without a leader for good, though no disk was lost | 200 | The rule for a cold start |
| A change of users was confirmed by the transaction in which the leader named its heir, which did not carry it | 1,500 | The answer waits for that version |
| The user's etcd, put back to before a recovery, looked healthy to `recover`, while no node would use it | 1,500 | It counts as gone backwards |
| A stale read made a leader's own node follow its predecessor, and it never looked again | 600 | A leader follows nobody |
| The table of users was a slice of the segment that it was read from, and kept all of that in memory | 300 | A copy |

Thinking through the operator's checks found one more. A survivor that later returns on a disk from before the recovery adopts the identity, since it is on
the list. If that disk holds something that the recovery lost, it would halt the cluster. A mirror now notes the recovery that it was last part of, and such
a node stops instead.

Our new checks were wrong three times. They demanded a pause in the instant when a recovery had just ended. They let a fault alter a job's input in a way
that only the lost digests could have shown. And they demanded a cold start where a voter had forgotten *while* the logs disagreed on who the voters are, in
about one seed in 300. There the rule is in doubt, and the design says to pause. With no disk lost, a cold start is still owed in every case.

## The parts of `protocol`
It had 29 modules in one heap, with a cycle of 18 files. Four small moves broke that: loans and tasks went below the messages that carry them, a link no
longer names the node's outputs, and replies go through the context. A test now keeps the parts in order.

The leader was one object over a dozen files, and any of them could set any of five flags: reported, drafted, unsettled, stirred, has news. To forget one
made a job stand still, as in seed 50768.

| Option | Why not, or why |
|---|---|
| Look at every job after every input | No flags, but 5,000 reports a second times 1,000 remembered jobs |
| Parts that send each other events | The flags again, under another name |
| **Queue a job whenever it is borrowed for a change, and let each part compare** | Chosen. `Jobs::edit` is the only way to change a job. The scheduler remembers on what basis it placed each, and looks at all once a heartbeat |

Splitting it changed the course of every seed, and two then failed. In one, a node's spill files and its logs together exceeded `--disk`, since only the logs
were counted. In the other the check was at fault: a slow machine replayed a shard for 5,500 s, and heartbeats alone passed the limit on a run's events. That
limit now holds for each 1,000 s.

## The lines
We expected fewer, and were wrong. These are the lines under `src`, without the files of tests.

| | Before, 9374bb4 | With one authority, 046cf62 |
|---|---|---|
| `protocol` | 11,148 | 11,976, of which the rules for voters are 409 |
| `node` | 7,396 | 8,004 |
| of which `node/etcd` | 2,068 | 2,544 |

One consensus protocol went, but a cold start that is safe, a reader of etcd's log, and `recover` came. The gain is in what has to be proved, not in length.

## What is weaker than before
A user's etcd that is put back from a backup used to be refilled. Now the cluster halts, and only if a node that remembers better is heard. So the simulator puts
etcd back only under a running leader, and one scenario does it during a power cut. The tombstone of a forgotten job is kept for good, since a mirror that
knows a job which etcd does not is an alarm.

# The cold start: restarting etcd when one disk may be old
<!-- The cluster: How voters restart when one disk may be old, and what the model checker found wrong with each version of the rule -->

*Release 0.3.0 replaced this rule by [a stricter one](bugs/A3-A4-every-voters-log.md).*

**The problem.** With etcd as [the one authority](one-authority.md), nothing behind it can make good a rollback. Raft
assumes that a voter never forgets, and etcd cannot tell a restored disk from a restart. While a quorum lives that is
easy: a voter that stops is removed, and joins again as a learner. After a power cut there is nobody to ask. Then one
old disk and the voters that lagged can be a majority that has never heard of a saved round.

## How to keep that majority from electing

etcd has no switch that keeps a member from voting or from campaigning. The only lever is whether to start it.

| Option | Why not, or why |
|---|---|
| `--force-new-cluster` on the most advanced log | The nodes would have to agree on who does it, which is consensus again |
| Give all but the most advanced a long election timeout | They keep it for life, and a running member that nobody hears from has the short one |
| Copy the newest log to every voter before it starts | No stale log would ever vote, so this has the fewest cases. But every power cut would then write etcd's private files, for releases that we cannot test. We only read them, except on a throwaway copy in `recover` |
| Start only the most advanced majority | It outlasts more old disks when all are present. On paper it deadlocks when a promotion is pending: the two memberships choose different majorities |
| **Hear from two of every majority, and keep the least advanced voter stopped** | Built. With an even number of voters nobody even has to sit out |

These were argued, and only the last was built. etcd answers no client until it has a quorum, so the node reads the
position and the voters from the write-ahead log itself. A file of our own beside it could lag behind the log at the
very moment that matters.

## What the model checker found

`crates/protocol/tests/cold_start.rs` runs the real function inside a model of Raft, with stateright. We wrote the rule
with a proof on paper, and it passed every test with real processes at the first try. For a fixed set of voters the
proof held. Around a change of voters the checker refuted one version after another, each within seconds:

| The version | The counterexample | The change |
|---|---|---|
| Check the voters that a log knows, and those pending in it | The old disk knows that a fourth voter was promoted, and four need nobody to sit out. A voter that lags still counts among three, and the two elect it | A membership counts until an entry has been committed under the next |
| Check one's own log and the newest | Two removals in a row. A removed member still runs, and counts by the membership in between, which nobody reported | A log that has missed two changes stays stopped |
| A voter may start if nobody who reports is ahead of it | It had acknowledged a write to a leader that is frozen, and then forgot. The leader wakes and commits with that acknowledgement | That shortcut needs a report from every voter |
| Skip the sitting out for any set that is pending | A voter is promoted and removed again, so the pending set equals a former one | Go by the place in the log, and not by the set |
| A removed member will never start | It starts on a partial view of its own, at the same moment | Count it as a possible voter |
| Reports are facts | One node decides on a report, while the reporter comes back on an old disk and counts on that node to stay stopped | A later greeting cancels the decision, and reports expire after 3 s |

The simulator found the opposite fault. The first rule could keep a needed voter stopped for ever, with no disk lost, in about
one seed of 200: the voter sat out for a pending promotion that could not be committed without it. Liveness is now a
property of the model too. Two changes outside the rule came of it. The leader's node commits two writes before each
change, so that the last one is known to be over, and it hands over the lead rather than remove itself.

Real processes found what neither model had: **a learner never notices that its leader is gone**, since it never campaigns.
Its "I have a leader" kept every voter from starting.

`make test` explores about 10 million states, with two to five voters, and requires three weakened rules to be caught.
Larger models are behind `--ignored`. On the final rule they pass too: 158 million states in five models, with up to five voters during a change, in 27 minutes on eight busy cores.

## What is assumed, and what is left

- The model has one entry in flight, and an election is one step. etcd can append a write behind a change that is not yet committed.
  To exploit that, the copy of the disk and the loss of a follower would have to fall within the same few milliseconds.
- A member drops the messages of those that it knows to be removed. etcd 3.4 learns that only while it replays its log, just after it starts.
- The disk of a cluster that had one voter is a quorum by itself. If it comes back while it can reach no other node, nothing can tell that it is old.
  That is why a cluster is created with all its first voters at once, and does not grow from one.
- If a disk is lost, or a voter lags, in the very moment of a change, the rule can pause where a cleverer one would go on.
  `recover` then loses nothing, since it reads every survivor's log.

## Creating a cluster

| Option | Why not, or why |
|---|---|
| A `--create` flag on the node | It would stay in the unit file, and create a cluster on every wiped disk |
| A permit in the credentials | The same: they are copied everywhere, and outlive the disks |
| A request to the running nodes | Sound, but it makes two one-time steps, one before the nodes start and one after |
| **An order in one node's folder, used up when the node gets an identity** | Built. It works before or after the start, and a wiped disk has lost it |

## Salvage

`--force-new-cluster` drops the entries that a member does not know to be committed, and a follower learns of a commit only
with the next message. So the last confirmed write is just the one that it would drop. `recover` therefore appends one record
to a copy of the log that marks every entry as committed, starts that copy alone, and reads its keys. An entry that was never
committed does no harm, since every write is a compare-and-swap that its client must treat as possibly done.

# What a new store may not take back
<!-- The cluster: What a new store may not take back: the roster's majorities, old disks, and rulings -->

**The problem.** The nodes replace a store that is lost or cut off. Each time, whatever a client has seen must be in the new one. On seven machines
the independent check saw rounds taken back. The leader was cut off with two other machines and etcd's quorum. A round was shown once most nodes *that
are up* had it. After 4 s the leader buried the other four, its own three became "most", and it showed what it had committed since the cut. The four
then founded a store without it. Five machines could not show this, and no simulated seed had: the simulator's store was never replaced on one side.

That was the first of four holes. All four came from one habit: we had made a lost store *unlikely* to matter, by waiting, where it had to be impossible.

## 1. Who must witness a round

| Option | What came of it |
|---|---|
| Shorten the lease from 4 s to 3 s, so that it ends before the burial | Built, and a wrong guess. To show a commit takes no call to the store, and so no lease |
| Also show nothing after a burial until the store answers again (8166446) | Mended a clean cut. With the fourth machine cut off 1 to 3 s after the others, the lease outlived the burial. 2 of the first 5 such cuts took rounds back |
| Wait for every node | One straggler would hold up every round |
| A jury of its own, kept by the leader | A second membership protocol beside the roster's, and two majorities to keep alive |
| **A majority of the roster** (a20c820) | Chosen. Those are the sets that may found a store, so they meet. No clock is involved, and the lease is 4 s again |

The write side alone is not enough. A new leader used to start after a timeout with whoever had come; it now needs a majority of the roster. And the roster
changes, so a majority of the *new* one must have caught up before the old one stops counting. The leader charges each node with the versions that are
committed, and tells it when they are on its disk. The rules are at the top of `crates/protocol/src/roster.rs`.

**What failed.** A change of roster now took a second longer, and a fault test cut its cluster in that second: the large side could not found a store,
since the three seeds still had to agree. The test was right. `cluster up` had said "ready" before the cluster could outlast what we promise. It now waits,
and the roster is pushed to the leader instead of riding on its next transaction. It takes 2.6 to 3.2 s for 3 to 24 nodes, about as before.

## 2. A witness that has forgotten

Majorities meet in one node, and that node may have lost its disk. With five machines: two are cut off, the other three confirm a job, one of those is wiped
and comes back on the far side. Three of five then found a store. One of our own tests demanded just that.

A node is now *blank* until it has caught up, and completes no majority unless everybody is up. The price: with two of five dead and a third wiped at the
same moment, jobs pause until the two return, though three machines run.

We first wrote that an **old** disk cannot be told from a restart. The checker answered that the two laggards had heard from that node after the copy was
taken. So each node of the roster now counts up an age on its disk, and the others repeat it back (e51d0a7).

| Option | Why not, or why |
|---|---|
| Trust no node that has restarted | Kill three of five and restart one: the cluster would never resume |
| Compare the charter on the disk | It changes too seldom |
| **An age, synced about once a second** | One small sync a second on at most 21 nodes. It grows only under a lease, or an isolated node would outgrow the evidence |

What remains: a copy taken *after* the last contact with every node within reach, or a synced log that is cut short, while all who know better are cut off.

## 3. An old store's witnesses come back

A ledger only grows and rounds are deterministic, so we believed that any two copies merge. But one store had taken a job to its end, unshown, and the next
had confirmed its cancel in round 13. When the old leader returned, the cancelled job became done.

| Option | Why not, or why |
|---|---|
| A cancel voids the rounds after it | Then an unshown cancel from the old store voids rounds that the new one has shown |
| The leader refuses late witnesses | Its successor hears both at once, and cannot tell which was shown |
| Two phases, merged by the greater round | We wrote it down twice, and each time found a run that broke it. It is agreement on one value, and that takes ballots |
| **The store's generation is the ballot** (664e179) | Chosen. A leader signs each job's *ruling* before it shows anything of the job, and the later store wins |

It costs one small write for each remembered job when a store is replaced, and nothing when only the leader changes.

## 4. What the simulator then found

Seeds from 8,000,000,000 have a store that sits on one side, a roster that follows the hosts, and cuts that open a host at a time. At first they were nearly blind: the
planted bugs took 560 and 975 seeds to catch, and the third was not caught in a minute. Jobs were cancelled in their first seconds, long before any cut. Aimed at the
leader's side, with a cancel on the way and the leader killed as the cut heals, they caught all three within 350 seeds.

300 seeds passed, and we landed it. Of the next 10,000, **26 failed**:

| Cause | Fix |
|---|---|
| A restarted node without a leader answered from its disk, with rounds and cancels that were never shown | It notes what was shown, lazily, and says only that |
| Only the oldest waiting version was tried for showing, and it can be one that nobody will ever have | The latest that is witnessed is shown |
| A job failed while its ledger was still being restored, and was stopped at that length. Our own fix had brought this in | It is stopped only once the leader leads |
| Copies crowded onto the small side went 1% over `--disk` | Entries are turned away at seven eighths, and the node counts as having a failing disk |
| A restarted node kept half of a message that began before it listened | Such fragments are dropped |

We also stopped judging more than a window ahead of what is shown, expecting that to mend the disks. It mended neither seed. It stays, since logs cannot be folded beyond what is shown.

The list of users had the first hole too: a revocation was confirmed by most nodes that are up. It now needs the roster's majority as well.

## 5. What a second reader found

Somebody who had not written any of this read it for twelve minutes, and found more than the seeds had, since the simulator has no etcd.

| Finding | Fix (9425af3, 932db76, 543535b) |
|---|---|
| A member on an old disk could restart in place. That rolls the store back under its own name, so the ballot is no help | A node that is found out wipes its member |
| A lost wake-up left a node blank for life | It looks again |
| Siblings on one machine filled the list of spares, and kept new machines off the roster | They are dropped |
| A node that merely had no room for copies did not count as a witness | It does |
| A disk from before these changes was silently misread | It is refused |

**Still open.** Deleting `DATA/etcd` by hand starts the generations again at 1, so hole 3 is open for older jobs until they catch up with their rulings.
And about one simulated seed in 5,000 ends with a node a few kilobytes above the idle allowance for memory (2000001267, just before 9425af3). We do not know what it holds.

# Importing after a recovery
<!-- The cluster: How the two sides of a recovery come together -->

**The problem.** In 0.3.0 a machine that a recovery had missed was merged into the running cluster. Its replica kept the other side's rounds beside ours, as rivals, spares and orphans, and the leader rewrote a job whenever a better history turned up. So each rule that deletes a copy had to be right for two histories at once.

We knew from a count. Of 441 pages on bugs, 55 were about this merge, and two thirds of those cite an earlier bug before they come to their fix. Three were open: A100 lost confirmed rounds, A105 halted a sound etcd when more turned up on a disk, and under A19 one id meant two jobs.

## The design

1. **A segment's name holds the identity that wrote it.** A node that takes in a later identity reads only that identity's segments, so it joins empty. The replica never sees two histories.
2. **An importer** (`crates/import`) reads the former segments, and a former voter's log, and sends requests as a client does. It deletes a file once all of it is on its own disk again. The node and the simulator run the same code.
3. **A job's id** is a hash of its key, the identity and the leader's term. Two sides cannot make one id for two jobs. So the rounds under one id are a pure function of one header, and of two ledgers one is a prefix of the other.
4. **An end never changes.** `Outcome` is one enum with checked transitions. A result that a job cannot take becomes a job of its own, its twin.
5. **One mark decides a halt:** the term and serial that a node saw last, against etcd's list of the last 512 terms. No contents are compared.

The change is commit 62648309.

## The options

Only the chosen column was built. The others lost on paper, so they have no measurements and no commits.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who joins empty? | Every node. Each recovery then runs the one path, which otherwise only the rarest would | Only a node that is ahead of the source. A mirror follows each record separately and is no snapshot, so a mark cannot prove that a disk is *not* ahead |
| Where does former data go? | It stays, and its name sets it apart | Into a folder. That is a move of many files, with a crash between any two, perhaps on a full disk |
| How does a result return? | It is written again, through the checks that every copy passes | By linking the file back. That saves the copy, but a segment mixes jobs, and would bring back rounds that the ledger lacks |
| What does a recovery start from? | An empty etcd, and every survivor's records in turn: the latest identity first, mirrors before voters' logs, then by serial | One source, whole, and imports for the rest. The import must exist anyway, so that is a second way to fill etcd |
| What makes an id? | Key, identity and term | Key and identity. An etcd that is restored from a backup keeps its identity, and could give one id twice |

**The price** is that a recovery now copies every live segment once, on each node's own disk, and needs the room for it. I have not measured that on a large cluster. A file that can never be read keeps all former files of its node, until an operator deletes it.

## Wrong guesses

**"An importer never edits an existing job."** That was the plan, and the first version did so: whatever the other side knew more became a twin. But the commonest case is no split at all. One survivor's mirror is a moment behind another's, and a client has seen the job done. Its id would have shown an unfinished job. So an unfinished job takes the other side's end. The generated histories then showed the same for later rounds without an end, which were lost. Both are safe only because of point 3.

**"It saves 1,000 lines."** The estimate was 2,800 deleted and 500 added. When it landed:

| Part | Net lines |
|---|---:|
| `protocol` | -326 |
| Tests | -341 |
| `import` and `node` | +382 |
| The simulator | +248 |
| Documents and the rest | +24 |
| All | -13 |

The merge went, but its duties stayed: users, sharing, tombstones, archives, uploads, voters' logs, full and unreadable disks. They moved to where a mistake leaves a file undeleted. What did shrink is the tangle: lines of `protocol` with the words rival, spare, orphan or salvage fell from 272 to 57, and those mean other things.

**"The source with the greatest serial goes first."** I changed that to mirrors first. A mirror holds only what was committed, and the end of a voter's log may hold more.

## What each part gains by itself

The parts were built together, so this is by argument and by which tests need which.

| Part | Gain |
|---|---|
| Joining empty | A100 closes, since no rule of the replica can reach the other side's copies. Rivals, spares and orphans go |
| The importer | A105 closes, since what turns up late is imported like anything else. Without it, joining empty would bring back A5 |
| Ids | A19 loses its harm: two sides that take one key make two jobs |
| Twins | A cancel and a longer result no longer compete, so `FateVersion` goes |
| The mark | A halt no longer depends on what each kind of record means. A mark older than 512 terms cannot be judged |

## How it is tested, and what that found

Staged races gave way to generated histories: nine things that our side did with a job, four that theirs did, with and without time to archive, and seven ways to return, which makes 504. The input is gone before the sides meet, so recomputing cannot hide a loss. In every simulation, each deletion of a former file is also checked against that node's own disk.

| Fault | Found by |
|---|---|
| Files were deleted once the leader had the users, before the node's own mirror had | 7 of the first 5,700 seeds |
| A paused job never gave up its rewind when its copies came back | The generated histories |
| A cancel was dropped if its disk lacked the job's header | The test of A105, unchanged |
| A copy was dropped while its job was still being imported | Reading |
| A copy was given back before its twin existed | Reading |
| A twin could be seen by a user who may no longer see its job | A review |
| A crash could leave half of a former voter's log | A review |

Three more seeds were the simulator's own fault:

- 8000000478 blamed the importer for a live file that the simulator had corrupted.
- 510001259 overlooked a result that had outlived a power cut, and was synced at the next start.
- 16510001949 started an importer one turn before its node had the new identity, so it got none of the records in the node's memory. That showed only because every disk that had the job was failing.

## What is left

Two sides that are cut off both confirm until they meet, and no design without an outside arbiter changes that. If both ended one job differently, a client of the side that is imported finds the other end under its id, and its own under the twin. Entries of a log that no known job can use are dropped, so a twin that a later machine brings may have to be computed again. A recovery waits five seconds for a file that cannot be read. What only that file has is unknown to the cluster until it can be, as if its machine were missing.

## Shares across a recovery

Sharing was first one list with a revision, and an import kept only the names that both lists had. So a disk that was merely old looked like a withdrawal, and undid every share that had been confirmed since.

| Option | |
|---|---|
| The greater revision wins | Two sides count separately, so a withdrawn user can come back |
| A row for each change, as the users have | It grows for ever, and rows alone do not say which of two came first |
| A set that forgets what it removes | A share that only the old side knows survives a later withdrawal of that name |
| **The last revision of each epoch, and that epoch's withdrawals** | Chosen. A list that has seen all of the other's changes wins whole. Otherwise a name goes only for a withdrawal that its side has not seen |

A withdrawal is recorded even if the name is not in the list, since the share may be on a disk that has yet to return. If one side shares with a user and the other withdraws that user, neither knowing of the other, the disks are the same whichever came first. The withdrawal then stands.

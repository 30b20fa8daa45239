# Recovering without an emptied voter
<!-- The cluster: When the nodes may recover by themselves, though a voter's disk is empty -->

**The problem.** If most voters stop and one comes back empty, [0.3.0 waits for the operator](bugs/H36-a-pause-with-every-machine-back.md), who then loses nothing.
A review proposed: *once every core node has answered, and a majority of the voters have their logs, recover from the newest log.*
Its argument was that a loss then needs a majority of bad disks, which no rule outlasts anyway. Somebody who had no part in it checked that,
by adding the rule to the model of Raft in `crates/protocol/tests/cold_start.rs`. Commit cc45a8c7 has all the variants.

**The argument is true of the voters, and false of the machines.** A commit is on a majority of the voters of its time, so the newest log has it
unless that whole majority is old or empty. But a cluster of five machines has three voters whenever two have just died, and two disks are then enough.
Nor can a node know that *every* node has answered, because its list of nodes is on those same old disks.

| Rule | Bad disks allowed | Result |
|---|---|---|
| As proposed, with perfect knowledge of who exists | A minority of every membership | Holds, in 3.3 million states |
| The same | Two of five machines | **Loses a commit in five steps.** Three vote, 0 and 1 commit, 0 is emptied and 1 put back. That is [A3](bugs/A3-A4-every-voters-log.md), whose job even survives on machines that the old disks never heard of |
| Every voter has answered, and most have logs | One old, and any number empty | **Loses a commit:** one old and two empty of five. Promise 51 allows just that |
| Most voters have logs, and the others may be silent | Two of five voters | **Loses a commit** that the silent voter still has |
| Every voter has answered, however many are empty | Two empty of three | **Loses a commit,** with no old disk at all |
| **Every voter has answered, and at most one of four or more is empty** | A minority of every membership; or one old, and any number empty | **Holds,** in 33 million states, with five voters, or up to four and a change. Five with a change did not finish |

**We chose the last.** It applies to each membership that the newest log knows, former and pending ones too. It leaves two logs of every majority in sight,
so one old disk is never enough. It is also exactly what 0.2.0 promised: 3 of 3, 3 of 4, or 4 of 5.

**What it costs.** Two old disks and an empty one among four or five voters can now lose a commit, where 0.3.0 paused; the checker shows that in eight steps.
The commit is then on no voter's disk, so the pause would only have told the operator. Three voters of which one is empty still wait.

**Not shown.** We expected the checker to refute a variant that looks only at the committed membership. With one entry and one change it did not, and the larger models
did not finish. The rule keeps all memberships because the cold start needs them. The model has no race between a recovery and an election that is just succeeding.

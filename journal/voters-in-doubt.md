# Voters in doubt, and pauses that came late
<!-- The cluster: Why etcd stayed down in six seeds, and a pause came late in four -->

**The problem.** Ten of [the hundred thousand seeds](a-hundred-thousand-seeds.md) were ours. In six, etcd stayed down although the
checks said that it should start by itself. In four, a client was told that a job was running when it could not be. We replayed them at
f850ce2 and found five causes. Each is now a staged scenario that fails without its mending.

| Seeds | Cause | Mending |
|---|---|---|
| 612687, 8000600520, 8000603838, 8000606743 | Only etcd's leader and a learner had heard of a change of voters, and then the leader lost its disk. The learner's log was the newest, so all waited for a membership that had never been in force | The rule is also tried without the learners' reports |
| 614578, 2000601632 | One voter was silent for under 3 s. Meanwhile another was promoted and removed again, so the first had missed two changes and could not start | No change is made while a voter is silent and not yet given up |
| 2000600135 | The leader was frozen while etcd lost its quorum. It woke, nodes joined it, and their 12 s of patience began anew | Patience runs from the last commit that a node saw happen, and not from the last word of a leader |
| 4000604009, 4000606079 | The first reports of an archived job came with the state `running`, even from a node without a leader | They say `paused`, as those of any other job do |
| 646386 | The user's etcd was put back to before a recovery. The survivors refused it in silence, and three nodes with empty disks ran the old jobs on it | A survivor writes `halted` there, as for any other etcd that has gone backwards |

**A wrong guess.** The four seeds of "too few machines" all had enough machines. The check gives one message for both reasons to pause, and
in every one it was etcd that was missing.

**One check was wrong.** The mendings changed the course of seed 1142. There the operator ran `recover` in a moment when a power cut of the second storm had every node down,
and the check blamed the cluster. The operator now waits until one node is up. Whether a recovery was needed at all is still checked at the same moment as before.

## Why the rule is still safe
The model checker lets a member start on *any subset* of the reports, since any may be lost. To try the rule on one more subset therefore
reaches no new state, and the larger models, which take half an hour, still hold. We leave out only a learner that knows the same voters as we do. One that knows
others is evidence that our own log is old.

For the voter that had missed two changes we weighed three ways.

| Option | Why not, or why |
|---|---|
| Report every membership in between, and check each | The write-ahead log is cut at each snapshot, so the history is not always there |
| Let it start if all voters report and a stopped one is behind it | It seems safe on paper, but the model that could show it has five members and two changes, and is too large to check |
| **Do not let it miss two** | Built. It has no bearing on safety, and delays a replacement by 3 s at most |

A window remains. If two voters stop at once they are removed one after the other, some 30 ms apart. A power cut just then, together with a lost disk, can still need `recover`.

## Creating a cluster on full disks
The test that we restored showed two faults. A seed with a full disk kept the others from creating the cluster, because its address came first. And a disk with room for
the identity but not for etcd's log got an identity that no etcd could serve. Now a node without 70 MB offers no member. 
Our first way to choose among several nodes with the order was a flag, "I am creating", at which any other backed off. The test hung once in nine runs. We had not kept the logs, but only seeds are
asked for the flag, so two nodes that are not both seeds could each create a cluster. Now a creator reserves every seed for 3 s, in a fixed order, and one that fails lets that lapse. Those that are refused must ask again at once: when they rested too,
a node with a full disk kept winning, and the test failed once in eight.

## A planted bug that had become hard to catch
With the new timing, thousands of seeds went by without catching the leader that trusts a stale read. It needs a takeover in the few seconds in which etcd is flaky. Half of
those spells now cut the leader's power as well, and seed 708 catches it.

## A voter that did not know that it was removed
The next hundred thousand seeds had one in which etcd *lost a commit*, 8002005949. Of three voters, one stopped and was removed, a second was wiped and removed, and the third then returned on a
disk from before all that. Cut off from the present voters, they looked exactly like three voters after a power cut, one with an empty disk, and those may start. The model had not
shown it, since it damages one disk in all and does not count a removal as a repair.

| Option | Why not, or why |
|---|---|
| Never start while a voter's disk is empty, unless enough others report | Closes it wholly. But three machines with a power cut and one lost disk would need an operator, and we promise that they do not |
| Require an answer from every known node | A machine that is gone for good would block the start, and nodes that joined later are not known |
| **A member that has heard of its own removal never starts** | Built. Nodes already pass etcd's list of members around and keep it on disk. The simulator now does so too |

If that member was down from before its removal until the old disk came back, and none of the three meets anybody who knows better, then nothing can tell. Two disks have then forgotten at once, and `docs/guarantees.md` now counts an emptied disk until its node has rejoined, and not just until it has been replaced. That is a narrower promise than we had written.

## A seed that still fails
Seed 7701478 fails at 42d059b: etcd stays down, and nothing is lost. Of three voters one is removed, while a second stops before it learns that the removal is committed. The removed one is then
scrapped. The voter that lags still counts by three, so it waits to hear from the third.

By our reading it has to. If its disk were an old copy and the removed voter ran out of sight, those two could elect a leader that lacks later commits, and it cannot tell the cases apart. `docs/cluster.md` allows this pause.
The simulator's operator does not, because it counts lost disks only among the memberships of logs that are up to date. We found this too late for a changed check to be reviewed, so the check stands and the seed fails.

## Silence that nobody counted
In [a check of the promises](the-promise-checks.md#two-open-breaches), voters fell silent 5 s apart and the second was still a member when the third died. It had died just as a learner was being added.
One loop did everything in turn, and counted a member's three seconds only from when it next asked. An invitation may take 3 s, a silent learner 3 s, and an election a greeting's 2 s, and each came on top. The seconds were also thirty sleeps, which a loaded machine stretches.

Now a task for each member examines it all the time, and the loop only reads the outcome. Every voter does the same, so a new leader has the verdicts at hand. At first followers watched only the leader, and the old seed failed again: the lead had changed during a removal, and the new leader died before the others had turned to it. A sleep counts for as long as it took, up to three times its length, so that a node which was itself frozen still accuses nobody. Shortening the calls' limits instead would have made every change fail on the loaded machines where this was seen.

**That is not all of it.** Seed 48710 still loses its quorum in one of four such faults, at a load of 150. Each time a *follower* dies first, the call that removes it is never answered, and etcd changes its leader at that moment. Our guess is that etcd's leader blocks for seconds while it closes its stream to the silent peer. That has not been confirmed.

It [has been since](a-removal-that-blocks.md).

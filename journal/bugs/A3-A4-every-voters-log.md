# A3, A4. Old disks undid a commit

**How it showed.** After a power cut, one old disk and one empty disk of three (A3, seed 8002005949), or two old disks of five (A4), elected a leader that lacked a confirmed job.

**The cause.** [The first rule](../the-cold-start.md) counted an empty disk as a report, and did without one voter of five.

**The fix.** Nobody starts until every voter of the newest log has shown a log, unless half of an even number of voters are *steady*, and no change of voters is under way. Steady voters have run ever since they were last up to date, which a linearizable read proves.
We first allowed any steady voters that meet every majority. The model check refuted that for five voters and during a change: a leader that is silent but alive may still count an acknowledgement that an old disk has forgotten.
A voter with less than the newest log starts only if it cannot complete a majority of such voters. If that leaves too few for 15 to 20 s, a node recovers the cluster by itself. The identity then names the node with the newest log as its `witness` ([even one without a vote](A21-a-log-without-a-vote.md)),
and if that log cannot be salvaged the recovery waits for the operator. A node also waits if anybody knows a list of members that is newer than every log.

**Tests.** `tests/cluster/test_cold_start.py`, in which two swapped disks force the automatic recovery. The model check now has several damaged disks, steady members, and disks that lag their member's memory, and it checks that an automatic recovery starts from every commit.
The simulator draws old and empty disks together, as long as the old ones are no majority, and owes a cold start whenever every voter has a log.

| Replaced | Why, and by what |
|---|---|
| The model's "resumes though a disk is old or empty" | With an empty disk it must now pause, since that is A3. The case of an old disk stays |
| In the simulator's `staged/voters.rs`, "needs no recovery" where a power cut also takes a disk | The same. Those scenarios now demand that the operator's recovery loses nothing that was shown, and each has a new twin with no lost disk, which must need no operator |

**What was run.** The usual models pass. Of the five larger ones two passed, with 11 and 57 million states; the other three did not finish.
20,000 fresh seeds passed. 560 random bursts of kills, freezes and restarts of three to six real nodes left no lasting pause: the longest took 24 s, and ended in an automatic recovery.

**The cost.** A power cut that also takes a voter or its disk needs `cluster recover`. Before, 4 of 5, 3 of 4, or 3 of 3 with one empty disk would do. What remains is [A18](A18-a-majority-goes-back.md).

`test_a_frozen_worker_a_dead_leader_a_wiped_disk_and_a_power_cut` in `test_graph_faults.py` wiped a voter during a power cut, and expected the job to go on by itself. It keeps its faults and its demands on the answer, and now runs twice: with the cluster's own etcd,
where the pause must name the machine and `cluster recover`, and with the user's etcd, where the job must still go on with no operator.

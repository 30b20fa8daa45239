# The simulator's hardships
<!-- Many bugs at once -->

Most of the bugs from R1 to R23 had one root. The simulator's faults lasted 20 s at most, were always mended, never hung and never struck a process that ran alone, and its nodes were all alike.

Half of the seeds now draw one *hardship* (`crates/sim/src/hardship.rs`): faults that last for minutes, disks that fail or hang meanwhile, harm that outlasts the storm, uploads that vanish, inputs that are removed, or unequal nodes.
One process gets sick disks and unreadable inputs, also for minutes. Set `HARDSHIP=dead-disk`, or the like, to give every seed the same one.

These checks are new or restored, for all seeds:

- A leaving node leaves, if enough machines stay.
- An upload comes to be on all its replicas, and one that is confirmed is on most of them. A copy on a dead or hung disk does not count.
- A forgotten job stays so, and no ending ever changes.
- A client gives up on outputs only at a final refusal.

R1, R2, R8 and R14 can be planted again, and `tests/seeds.rs` demands that ordinary seeds catch each. R1 needs most copies to fail together for long, so an outage often strikes many disks at once.
R14 needs a shard to start again in a process without a state, so each such seed has unreadable inputs. When this was written, seeds 36, 17 and 573 caught R1, R2 and R14, the last by its wrong bits. Scenarios in `staged/sick_disks.rs` catch them too.

Two hardships were left out as unfair. A link that stays cut blames a node that cannot be reached for keeping its files, and `timing.rs` has dead links already. A corrupted disk of one process loses what only it had.

**A review** by somebody who had not written them found the checks of 80336a2 all kept, but for two. A disk that stays sick need not be cleaned, and a stopped job may gain rounds from a node that a recovery had missed. It mended these:

- Inputs were removed although a cut that opens a host at a time had wiped most copies of a result, which no system could survive (seeds 20270105424 and 20270112239). They now stay in that case.
- A host that had been scrapped could be given an old disk, and its copies counted. That blamed the cluster for a blob that only it had (seeds 20270107063 and 20270116204), and could have hidden a missing replica.
- A confirmed upload was not checked once any node had left, and a copy on a dead disk did count for it.
- One process never had a long fault. It does now, which found [R38](bugs/R38-a-silent-wait-on-a-dead-disk.md).

## Sweeps of fresh seeds

| Commit | Seeds | Failed |
|---|---|---|
| 726e734 | 16,000 from 20270105000 | 14. Five were [rivals and merges](bugs/README.md) (A22, A23), one R37, one R39, and seven came from two unfair checks |
| 4a9c8fc | 8,000 from 20270200000 | 2, each after a recovery. Both pass since A23's fix |
| 44634863, 60782439 | 17,000 from 20270208000 | 4, each after a recovery: A30, A31, A32, and one in which the referee was wrong |
| fed71dbf | 9,000 from 20270300000 | None |
| 64e6ff96 | 53,000 from 20270400000 | 2, both [R44](bugs/R44-memory-without-a-job.md) |
| 53dad8b5 | 8,000 from 20270300000 | 17. In 16 a node kept files without a job, after a fix of the same day. In one the check was wrong, as follows |
| e0e05583 | 6,000 from 20270310000 | None |
| 23772af8 | 30,000 from 20270600000 | 4: [R52](bugs/R52-archived-on-discarded-results.md), [R53](bugs/R53-a-log-on-a-flaky-disk.md), and two in which the referee was wrong (A50 and A51, below) |
| 757c30de | 100,000 from 20270800000 | 2: [R55](bugs/R55-a-hung-read-brought-back-unsynced-entries.md) and [A55](bugs/A55-a-cancel-lost-to-a-second-submission.md) |
| 45c45c7c | 50,000 from 20270900000 | None |
| d0e64602 | 10,000 from 20280100000 | None |
| de7594ff | 75,000 from 20280200000 | 4: A62, A70, A71, and one in which the referee was wrong (A74) |
| e2307ebf | 55,000 from 20280300000 | 4: R72, and three in which the checks are wrong (A75, A76, A77) |
| 674c6d0e | 100,000 from 20290100000 | 7: A100, A101, A104, A106, and three that were A76 or A77 |
| f0d27313 | 6,000 from 20290900000 | None |

Etcd has 40 s to come back by itself once the faults have stopped. In the second storm, the check counted them from etcd's last answer instead. So in seed 20270306957 it fired 15 s after the last voter had returned, a quarter of a second before the automatic recovery. It now counts from the end of either storm.

No single build has yet passed all of 100,000.

**A50: a node that is behind a merge.** In seed 20270619823 a job finished at round 32. A recovery lost it, and it was submitted again and cancelled at round 13. An old disk then brought the finished job back, and the merge made it done, as [A22](bugs/A22-cancelled-on-one-side.md) says.
A node that had been cut off 13 s before that disk returned still told a watcher "cancelled at round 13", unconfirmed, and the referee called that a change of the ending.
But an unconfirmed status "may be behind", and that node could not know of the merge. To keep the demand, a node would have to ask the leader before it showed any cancelled or failed job, which the documents do not promise.
The referee now remembers each end that it has let a merge replace. It accepts that end again only at the same round, only unconfirmed, and only from a node whose own copy has not yet shown a later end. The merged end stays binding.
`only_a_node_that_has_not_heard_of_a_merge_may_show_the_end_that_it_replaced` shows what is still refused. The engine has not changed.

In seed 20270607460 (A51) the check was wrong too. A job was done, every disk was lost, and after a recovery the job was submitted again and cancelled at round 0. During the next recovery a node returned on an old disk whose etcd log had the finished job, and it was merged in.
Clients had been told both ends, so no system could keep both, and [A22](bugs/A22-cancelled-on-one-side.md) says that "done" stays. The referee allowed that only once a leader had stepped down for a latecomer, which a leader that is still recovering does not do.
It now also reads the mirror and the etcd log of a node that an operator's recovery has missed, when that node joins. A cancelled or failed job may take on exactly an end that it finds there, at that round, and only in the direction of A22's table. A job that is done still never changes.

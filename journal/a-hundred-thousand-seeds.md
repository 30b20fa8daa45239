# A hundred thousand seeds
<!-- Checking and measuring: What the rebuilt engine got wrong once in 4,000 runs, and what three more such runs found -->

**The problem.** `make test` runs a few hundred seeds of the simulator. The control plane and the solver had both been rebuilt, so we ran 100,016 fresh
ones at f850ce2, on 64 cores. **25 of them broke a promise.** None gave a wrong bit.

| Seeds | What broke | Cause | State |
|---|---|---|---|
| 633373 | An ended job showed a later round | A node came back on a disk from before a recovery, and answered from its old mirror. The status was unconfirmed, but false | Mended. A node shows nothing until a leader has checked its mirror against the last recovery |
| 627680 | The solver panicked | The fault that alters a replayed output left a tile with kept blocks and no labels | Mended. The job now fails, as it should, for records that differ |
| 600258 | A recovery hung | A survivor's users went through relays with empty disks, which passed nothing on. Nobody answered the trials of the direct way | Mended |
| 617869, 634513, 663118, 4000602447, 4000602827, 4000605338, 8000604945, 8000606172, 8000606281 | Clients wait for ever for an ended job | In the six that we read, the job's reports were out of reach and its input had changed. In the three that we read closely, five or more disks had been wiped | [Mended](an-ended-jobs-reports.md) |
| 612687, 614578, 2000601632, 8000600520, 8000603838, 8000606743 | etcd does not come back by itself | Not found. The cluster stays paused until it is recovered | [Mended](voters-in-doubt.md) |
| 646386, 2000600135, 4000604009, 4000606079 | A job runs on too few machines | Not examined | [Mended](voters-in-doubt.md) |
| 601196, 2000601097, 1000607257 | A node keeps files or memory without a job | Not examined | Mended, see below |

Replay these at f850ce2. The third mending changes the timing of packets, so most of the open seeds now take another course, and several pass for that
reason alone. The whole run has not been repeated since.

**What the waiting clients need.** Where the results are gone and cannot be recomputed, a watcher should get a final refusal. And from the code, a recovery does
not put an archived job's reports back into etcd, though a survivor may hold them. That is short of "keeps all that any survivor holds".

**A wrong guess.** For 633373 we first thought that a node should adopt an identity only from its direct predecessor. That would have missed a disk that is just
one recovery old.

**An earlier run** found that one process wrote past its `--disk` while real space was left (seed 1000311365). It now keeps to that limit.

**A race that no seed showed.** `test_waiting` failed once on a busy machine: a job whose upload was lost told its client `resumed`. The client's events were not kept, so the
cause is read from the code. A round that is judged just before a pause may be committed during it, and both the leader and the stream took that for a resumption. Neither does now.
No test forces that order.

## The next day

The table's causes are as we first wrote them. Replayed at f850ce2, all nine waiting seeds had a recovery in them, and [one cause](an-ended-jobs-reports.md). The three leaks had three.

| Seed | Cause | Mending |
|---|---|---|
| 601196 | No leak at all. The user's etcd was put back to before a recovery, and nodes with empty disks told the client that the job to be forgotten did not exist | That of seed 646386: [a survivor halts such an etcd](voters-in-doubt.md) |
| 2000601097 | 917 KB of entries waited 8 s in the link to a dead replica | Forgetting a job gives up the silent links that hold its messages |
| 1000607257 | A slow disk's queue had the first entries of many shards. Only shards with something on disk had their entries taken out | The whole job's range is removed |

**A wrong guess:** both leaks of memory came within 12 s of a node's death, so we took them for one. Weighing the node part by part showed that the second had nothing in its links.

Then we ran fresh seeds three more times, on 192 cores, in about four minutes each. The second and third runs had twice the share of crowded clusters.

| Run | Seeds | Failed | Seed | Cause | Mending |
|---|---|---|---|---|---|
| 77e53f0 | 100,320 | 4 | 4001005788, 4001011215 | A process alone keeps no entries, since handing one to itself "cannot fail". Since it keeps to its `--disk`, it can. Without `--state` the shard could then not be restored | Storage holds such entries back until there is room |
| | | | 4001010634 | Ten archived jobs lost their results and were recomputed at once, past admission. They filled every disk | A recomputation waits for disk while others are writing |
| | | | 1001012404 | A flipped bit in a ledger's header left its rounds on disk for ever | They are removed at the start |
| f03d264 | 100,800 | 6 | 8002005949 | Two voters, one on an old disk, started in the middle of a change and lacked a commit | See [the voters' entry](voters-in-doubt.md) |
| | | | 4002016626 | A job lost its place in a power cut. Its own old entries counted against it, and it waited for a job that was waiting behind it | A job waits only for those that keep disk |
| | | | 2002009174 | Our first mending of 2000601097 dropped only the messages that had not been begun | It now drops the link |
| | | | 2026325, 4002003762, 4002006453 | The simulator was wrong, as below | |
| 21437f0 | 100,800 | 1 | 4003020372 | The simulator was wrong | |

Each cause in the system is kept as a scenario or a test that fails without its mending. The four mistakes of the simulator were these.

- **2026325.** A survivor got an old disk after the recovery had heard it, and the check demanded what was on that disk. It now demands only what survivors held when the recovery began and hold still.
- **4002003762.** A recovery from an old disk brought forgotten jobs back, and their owner never forgot them again for the job that waited. The owner now does.
- **4002006453.** The check read the uploads of jobs that had been forgotten more than an hour before. Those are promised for an hour.
- **4003020372.** A late visitor submitted a job after the clean-up, and its node was weighed as if it had none. The run now waits for its last visitor.

Every run of this size has found something new, so the next may too. The rate has fallen from one in 4,000 to one in 100,000, and still no seed has given a wrong bit.

## On the last builds
Three more runs of 100,352 seeds followed the rebuilt log, the tree and the quicker detection of crashes.

| Build | Failed | Seed | What happened |
|---|---|---|---|
| 5ceae31 | 1 | 8007155237 | etcd stays paused, and nothing is lost. **Not mended** |
| 0c03f15 | 2 | 8009154787 | A recovery took back a confirmed cancel. Mended |
| | | 4009104399 | A node holds 0.7 MB after its jobs are forgotten. Mended since, as [R16](bugs/R16-a-refusal-that-did-not-last.md) |
| 9df1392 | 2 | 8011144204 | A recovery never ended. Mended, and no run of this size has followed |
| | | 1011046164 | A node holds 0.3 MB after its jobs are forgotten. Mended since, as [R23](bugs/R23-a-links-queue.md). [R30](bugs/R30-R31-a-link-that-crawls.md) and [R39](bugs/R39-reads-that-never-end.md) were two more such leaks |

**8007155237** is the case of [seed 7701478](voters-in-doubt.md#a-seed-that-still-fails). We first wrote that no fault had taken a disk, which was wrong: the replay says "n0 loses its disk" at 22.6 s. A voter had missed that a removal was committed, and the removed member's data was gone, so the voter waits for a report
that cannot come. The operator's guide allows that pause, and `cluster recover` ends it. A removed member could keep its log for reports until it is added again. We did not touch the rule without the time to run its larger models.

**8009154787** was real. A recovery lost a job, whose key was then submitted again and cancelled. An old disk brought the first submission back, and in the next recovery the two were ranked by their rounds and
then by chance. The one that was submitted after more recoveries now wins. The seed takes the same course with that change, and passes.
That change was at first too wide: a node whose old disk had more rounds of the lost submission no longer stopped to report them. A staged scenario caught it, and the node stops again.

**8011144204.** A survivor's member of etcd had logged a round that was never committed, and the job was then cancelled and archived without it. The recovery salvaged that round, and asked for it again and
again, since an archived ledger takes no rounds. Such a ledger now counts as having them all.

So no run has been clean. Of the last 301,056 seeds, five failed, and none gave a wrong bit.

## With workers and a store

A seed with workers now costs 0.3 s. Its profile is flat, with 5% in copying and 10% in the allocator, so we left it. 100,000 seeds of all ranges take about six core-hours.

**32100010613 and 32200020218** had failed on builds that nobody noted. They pass now, which explains nothing, since any change of the protocol gives a seed another course. A failure is worth only as much as the commit and the message that are kept with it.

**32410001288** failed at 5abfea67 with "the store lacks shard 2", and the check was wrong. A fault destroyed a pack, the leader noted that in a page, a second fault destroyed that page, and the leader changed.
The new one could not know better than to trust the pack. The check excuses that by putting every destroyed object back, but so it also put back the page. It now tries the pages as they are, too.

**4410006707** fails at 5abfea67 and at dbffcc78 with "the job was cancelled by nobody", and **is not mended**. To make room, the simulator cancels every job whose id no client knows. It cancelled two, and 0.2 s later a client that had never had an answer repeated its submission, and was told `cancelled`.
So by our reading the simulator blames the cluster for its own deed. `remove_jobs_without_a_client` should wait while any client is still submitting.

Those were the only two failures among 12,200 fresh seeds at 5abfea67. None of 5,300 failed on an earlier build.

## The final build's sweep

It ran 42,400 of the 100,000 fresh seeds before we needed the machine. Two failed, and neither is mended. `seamline-sim replay SEED` repeats them.

- **420001502.** A single process restarts, and its only disk then fails every read. It leaves its unreadable files out, and reports round 0 for a job that had saved round 2. It should wait for the disk, or end. We did not check what happens when the disk returns.
- **32420023257.** The store loses an object of a finished job, which is computed again from round 0. Two minutes later a client still cannot fetch the outputs of round 42 of 62.

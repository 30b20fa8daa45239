# A hundred thousand seeds

**The problem.** `make test` runs a few hundred seeds of the simulator. The control plane and the solver had both been rebuilt, so we ran 100,016 fresh
ones at f850ce2, on 64 cores. **25 of them broke a promise.** None gave a wrong bit.

| Seeds | What broke | Cause | State |
|---|---|---|---|
| 633373 | An ended job showed a later round | A node came back on a disk from before a recovery, and answered from its old mirror. The status was unconfirmed, but false | Mended. A node shows nothing until a leader has checked its mirror against the last recovery |
| 627680 | The solver panicked | The fault that alters a replayed output left a tile with kept blocks and no labels | Mended. The job now fails, as it should, for records that differ |
| 600258 | A recovery hung | A survivor's users went through relays with empty disks, which passed nothing on. Nobody answered the trials of the direct way | Mended |
| 617869, 634513, 663118, 4000602447, 4000602827, 4000605338, 8000604945, 8000606172, 8000606281 | Clients wait for ever for an ended job | In the six that we read, the job's reports were out of reach and its input had changed. In the three that we read closely, five or more disks had been wiped | **Open** |
| 612687, 614578, 2000601632, 8000600520, 8000603838, 8000606743 | etcd does not come back by itself | Not found. The cluster stays paused until it is recovered | **Open** |
| 646386, 2000600135, 4000604009, 4000606079 | A job runs on too few machines | Not examined | **Open** |
| 601196, 2000601097, 1000607257 | A node keeps files or memory without a job | Not examined | **Open** |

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

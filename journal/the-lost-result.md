# The lost result, and what an ended job shrinks to
<!-- The cluster: Why an old disk took away a finished job, and what an ended job shrinks to -->

**The problem.** A trial from outside lost a finished job, once. Minutes after it had ended in round 50, a node came back on an older
copy of its disk. A tenth of a second later the leader logged "the input has changed: round 50 gave different records when run
again". The input had not changed, the job stayed `done`, and `fetch` failed for good. The same trials found that ended jobs were
never free: the leader kept about 1 KB for each of their shards, and a new leader read every round of every one.

## The cause

Replay was the first suspect, and it is innocent. These four steps are the cause:

1. A returning node is sent the view at once. Its ledgers follow, by the bulk lane if it lacks more than 32 KB of them, as it does on
   a busy cluster. So for a moment it knew that it was the runner of some shards, and not that their job had ended.
2. It asked the holders for those shards' logs, and was given their *results*: a log folded down to the best outputs.
3. Results hold no records, so `restore` made an empty shard of them. That line was itself the fix of an earlier bug, and its comment
   said that there was "nothing left to run". But only the ledger says where a job ends, and so the node ran round 51.
4. With no records, the real solver's tiles sleep. The shard logged an entry that did not follow round 50, its holder reported a
   fork after round 50, and the leader treated any fork as a changed input. It never again called the job verified, and holders
   serve only verified jobs.

A scenario with these steps gives the very line of the log on 9374bb4, 15 ms after the node starts
(`a_node_that_has_missed_the_end_of_a_job_does_it_no_harm`). The simulator had missed it for two reasons. Its seeds have at most ten
jobs, whose ledgers nearly always fit beside the view, and it damaged no disk once the jobs had ended. Now two seeds in five have a
second storm after the end, with disks from any earlier time and a bulk lane that may be late.

`check_replay` tests replay directly. It restores every shard from every snapshot, folded and not, and from every round between
them, runs it on, and demands the same entries byte for byte. All six programs pass, and a program that remembers anything fails.

## Making the loss impossible

One line would have mended this case. But the design let any node's report take a finished job away, so we changed that instead.

- **A result is true by construction.** A holder makes one only from a log whose marks the leader has checked against the committed
  digest. It has a checksum that covers its name. It is served with no further check, and a runner cannot decode it.
- **A job is archived** once each shard's result is on all its replicas. It then has no logs, marks or slots, so there is nothing left
  to compare and nothing to run. In the 8 s before that, a copy that contradicts the verified marks is discarded. It used to fail the job.
- **A recomputation can only add.** If every copy of some result is gone and a client asks for it, the job runs again beside what is
  left, and takes its place only when it has matched the last digest and is stored in turn.

## Where the bookkeeping goes

| Option | For | Against |
|---|---|---|
| Pack the leader's tables | Small change | Still grows with the shards: about 1 MB for each full-size job, on every node, and all of it is sent at each takeover |
| Results as blobs, placed by a hash | The leader knows nothing | Every result moves once more, three times over, and nobody notices when the last copy goes |
| Page a job out, and back in for a fetch or a repair | Reuses placement | One dead node wakes every job, and a woken job can fail again |
| **Nodes report ranges of shards** | No data moves. Eight neighbouring shards share their holders, so a shard costs the leader about 3 bytes | A fetch asks the leader who has what, once for each batch of tiles |

We built only the last. A holder still has one entry of its index in memory for each result, which is about 130 bytes.

The ledger keeps the header and a summary: the last round, and the best round's report. A client may still follow an ended job from
its first report, so the reports have to be somewhere. **Our first guess was wrong:** we put them only into the result of shard 0. In
the first 2,000 seeds, some lost that shard *and* changed the input, and their watchers waited for ever where before they had been
served. Now etcd has them too, under a prefix that no leader reads. Either copy serves if the other is lost.
Seeds 200854 and 201080 then lost etcd as well, so up to 16 results have the reports, spread over the job.

The new seeds also found two mistakes of ours within minutes. A request for a result renewed its own timeout each time that the
leader repeated its order, so it was never sent again. And a fold that failed once was never tried again, which had always been so,
and had not mattered until archiving waited for it.

## What it costs now

`benches/ended_jobs.py`, five local nodes on a busy machine:

| The leader, resident | Idle | After 2,000 jobs |
|---|---|---|
| With archiving alone | 37 MiB | 245 MiB |
| With huge pages switched off while the node is idle, the index rebuilt, and jobs archived after 8 s instead of 20 | 37 MiB | 111 MiB |
| The same, measured again with the rest of the release merged | 35 MiB | 95 MiB |

**Archiving alone freed the memory and gave none of it back.** A walk over the allocator's pages found 10 MiB in use. The rest was
pages that a few small survivors of the busiest moment kept alive, and most of those were huge pages of 2 MiB. To do without huge
pages altogether cost marginals 14 to 35% more time, so they are switched off only while a node has nothing to solve.

The open files of the earlier trial were those of programs, which stayed open for 20 s after their job's end. They now close at the
end. A member that has been down for an hour leaves the view.

**Still kept in full:** a job that failed on a changed input *and* has lost or contradictory copies is never verified, so it is never
archived. It goes when it is forgotten. A job's description stays in its header, on every node, and may be as large as 1 MiB.

# The full survey
<!-- Checking and measuring: What made it fit, and where the time went under faults -->

**The problem.** The survey with weather had never run at 200000 x 200000. It was refused for want of disk, and a quarter of it suggested 24 minutes on 100 machines, against a bar of 15.
[The figures](the-figures-of-0-2-0.md#on-a-cluster) are on the benchmarks page. This entry says what we learned from them.

## What made it fit
We had blamed the sleeping shards and the idle rounds. What counted was [not logging the tiles' states](the-cost-of-a-round.md): with that alone, at 726071e, the job was admitted, took
88 rounds, and was published after 671 s. [A schedule of 31 rounds](a-shorter-attempt.md) then saved only 42 s more, most of it in round 1, because the work of the lifts stays the same however few rounds it takes.
Publishing takes 30 s, where it took 150 s for a quarter. Much of that was the S3 server, which is now `s3s-fs` instead of moto.

**The estimate of disk was half of the truth.** The dry run said 78 GiB. Nine nodes that we watched peaked at 1.6 GiB on average, which makes 156 GiB for all. A hard tile was taken to log 16 more records
like its first, but its borders grow as its cells shrink. It is now taken to log 32. That number was fitted to this one survey. On another seed it then gave 105 GiB, against 121.

## Faults: the same bits, and too slow
Every machine froze for 2 s about once in 100 s. Eleven were killed and stayed down, among them the leader and its successor. One was destroyed, and at 350 s the power failed everywhere.
The digest was the same, but the job took 1,088 s against 629. That is 1.73 times, against a bar of 1.3.

| Seconds lost | To what |
|---|---|
| About 50 | The freezes, and a ninth of the machines, in round 1 |
| About 90 | The last 0.3% of round 1, which stood nearly still from 260 s until the power cut. [H32](bugs/H32-the-stall-of-the-full-survey.md) is the likely cause |
| 214 | After the power cut. The nodes were back in 5 s, but every shard first replayed round 1 of its flat tiles, in quarantine. That cannot be lent, so most machines idled while the slowest finished |
| 118 | Round 15, after [false alarms of stuttering](crashes-and-stutters.md) had moved the shards of some nodes. Mended since, and not run again |

So the saving in the log is paid for after a power cut. There are three things to try. A shard that already has the frontier round on disk could put off its replay until it is next woken. Replay could be
lent, or placed by the nodes' speeds. Or the states could be logged once after round 1, which by arithmetic is 85 GB more on the network and on disk in every calm run.

## The audit
`tools/audit.py` now makes the model from the stored probabilities and the guide by itself, from the formulas in the documents. The engine's own `audit` used to refuse any tile that worked after round 16,
which means every tile under a cloud, because it lacked the directives. Each output now carries them. We checked one tile each under a cloud, a sea, haze and a masked hole, and eight at random.
All twelve held, and each group of three took about a minute.

## Learning on 96 machines against 12
This was not measured. The job that we had used before now needs 85 GiB, for the states of two inferences, and 12 of these machines had 82 GiB. On 96 it took 54 s for 40 rounds, and sent 72 GB, nearly all of it states.
That was before [the tree](a-tree-for-weights.md) and the longer period between snapshots.

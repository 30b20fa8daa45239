# A loss stays local
<!-- The cluster: What a damaged log in the store costs a huge job -->

**The problem.** A shard whose log is damaged is computed again from the borders in its neighbours' logs. A folded log no longer has those. So if any log of the job was folded, and the lost shards' logs had not grown for twelve seconds, the whole job went back to round 0.
In a country one shard's first round takes longer than that, so one damaged pack would have been enough, with no folded log near it.

| Option | Why not, or why |
|---|---|
| Never fold the logs in a store | A log must fit in memory when it is loaded, and a job may have any number of rounds |
| Keep the sent borders in the folded log | The same, only smaller |
| Write everything twice | It doubles the bytes of every job for a rare fault, and does not help against a deleted folder |
| Run a folded neighbour beside its log, without saving | It drops nothing early, but needs a second kind of runner |
| **Treat that neighbour's folded entry as lost too** | Chosen. One message, and the existing recomputation does the rest |

The node that is asked for folded borders tells the leader. If the asker really is lost and lacks that round, the leader takes the folded entry out of the index. The entries after it stay. No log is folded while shards are lost.
The loss spreads as far as folded logs touch each other. Only tiles that work for dozens of rounds have such logs, so in a country that is one sea at most, and in a job that is hard everywhere it is still everything.

The price is that the neighbour's saved rounds are given up before they have been made again. They can always be made again while the input is there, and without the input the job has no whole answer anyway.

In the simulator, a job of 96 tiles with a sea of 24 lost a folded log in round 40. It was not rewound, and no tile beyond the sea's next shard was solved again.

**What is left.** Learning still rewinds, since it keeps no old directives. An archived job has no logs, so one damaged result still has the whole job computed again when a client wants it.

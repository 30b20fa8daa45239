# A pause for lost input
<!-- The cluster: When a job that could not read its input has really resumed -->

**The problem.** A job whose upload is lost must pause once and stay paused. `test_waiting` saw a false `resumed` twice, in about ten runs of the whole suite. The
second time the nodes' logs were kept, and they showed the job going from paused to running and back every four seconds.

A node that could not read the input opened the program again after a while, and took its error back if that worked. But opening reads only headers, so it always
worked. The leader then gave the node shards, which failed again. To hide this from clients, the leader remembered how far the job had got, and went on saying
`paused` until it got further.

| When has a job resumed? | |
|---|---|
| When its progress has passed a mark | The first mending. A retry can raise the progress without reading anything that was lost, since other tiles are readable, asleep or already in the log |
| The same, with the mark moved during the pause | The second, which was read from the code and had no test. It was wrong for the same reason |
| When the shard that failed has logged a later round | Sound, but every retry would still place all shards again, which for the main job are 55,000 |
| **When the node has repeated the very turn that failed** | Chosen. The job is never placed in vain, so there is nothing to hide, and the leader's mark is gone |

A turn is a pure function of what it is given, so keeping it costs one tile's memory. It is repeated in [quarantine](poison.md), because every node may come to repeat
the same one. `staged::lost_input` loses three tiles of a running job, and fails on the code before.

**What remains.** A node forgets the turn when it restarts. The job then really is tried again, and its clients hear `resumed` and `paused` once more.
[That was mended later](bugs/J3-a-false-resumed.md).

# A leader that stays
<!-- The cluster: When a leader that cannot do its work should step down -->

A leader stepped down after 8 s without the store, and after 12 s without a running job's input. Neither rule asked whether another node could do better. On 128 nodes, an outage of the store therefore showed as missing machines ([SM4](bugs/SM4-an-outage-was-blamed-on-machines.md)), and one job could depose every leader in turn ([FL7](bugs/FL7-a-job-that-only-workers-could-read.md)).

## The rule
A leader makes way only for a node that has shown that it can do what the leader cannot (`control/leader/tenure.rs`).

- **The store.** Core nodes probe the store once commits are 6 s late. One whose probe passes, and which has had no failure for 8 s, says so in its reports. Only that makes a leader resign. If its own probe passes too, the store is probably just busy, and it waits twice as long.
- **A leader that loses most core nodes still resigns.** It commits nothing while it cannot attest, so nothing else would tell it that it has been deposed.
- **No work is moved during an outage,** or until the nodes have tried their inputs again. Without a leader the view had been frozen by accident. A leader that stays would take the nodes' errors for their own, and clear their slots.
- **The input.** A leader that cannot open a job asks the other core nodes to try it, and hands over to one that can.
- **A new leader waits up to 4 s for the workers that run long jobs.** It used to go on once half of the nodes had come and a second had passed. This was a lead from a review of the design, and it was real.

A probe that was sent into an outage may hang long after its end, and its node then loses its shards to those that are back. So a second probe now goes beside one that has lasted 8 s. That was not measured by itself.

## What each gains
These are single runs of the simulator (`crates/sim/src/staged/tenure.rs`).

| Scene | Before | After |
|---|---|---|
| The store is away for 60 s: changes of leader | 11 | 0 |
| No core node can read a job for 90 s: changes of leader | 5 | 0 |
| The leader of 48 nodes is killed while 16 workers are frozen for 3 s: nodes given up | 17 | 1 |
| The same: tiles solved twice, of 4,096 | 445 | 31 |
| The same: the job's time | 110 s | 100 s |

## What it costs
When workers vanish together with the leader, as a zone does, the takeover now lasts 4 s where it took about one. The old leader would have waited for them at least as long. A leader that alone has lost the store still goes within 15 s.

## Options that lost
- **Resign unless the others report errors.** A store that is silent gives no error for 4 s after the first probe, so the leader would go just before the evidence came. Only a success is evidence.
- **Lead at once, and keep late workers as placeholders.** Small jobs would not wait, but every part of the leader would have to know of nodes that are up and have no session.
- **A controller that opens without the input.** That would let FL7's job go on. It needs a second way to make each of the seven programs, and was not tried.

## What is left
A leader that takes over *during* an outage cannot attest its first snapshot, and so hears no node. Such leaders still follow each other until the store is back.

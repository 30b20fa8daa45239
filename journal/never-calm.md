# A cluster that is never calm
<!-- The cluster: How long to wait for lost copies and silent voters, when machines keep coming and going -->

Rented machines fall silent and do not refuse, and in a large cluster some machine is always coming or going. Our tests killed processes, and then let the cluster rest.
A study at scale showed what that had hidden.

## Lost copies
A job whose every copy of some shard is gone is computed again, but only after 12 s without any join or death, in case the machines are coming back one by one.
With one unrelated node restarting every 8 s, a finished job could not be fetched for as long as that went on.

| Option | Verdict |
|---|---|
| Time only the absence of the nodes that held the copies | A new leader does not know who held them. And after a power cut it would give up on the last machines while the others are still arriving |
| Extend the wait only when a node returns that was away at the loss | Bounded by the number of absentees, which can be an hour's worth |
| **Turnover at most doubles the wait** | Chosen: 24 s, or 40 s while most members are down. It needs no record of holders, which workers without copies will make pointless anyway |

Two more waits had the same fault, and nobody had seen them: that for a crashed node's restart, which any crash within 4 s renewed, and that before repairing an ended job which no client wants.
Both now run from the moment at which the copies were first missed.

## Silent voters
A killed voter was replaced in 0.6 s, and a frozen one in 11.2 s, where the documents said 3. Freezing one node of ten every 5 s ended the cluster.
The leader greeted all members in turns, each turn waited 2 s for the silent one, the 3 s began after the first turn, and a probe and a second look followed.

Shorter turns were the obvious fix. But a greeting that is given up drops its connection, so over a link on which a handshake takes longer than a turn, no greeting would ever succeed.
Now **one turn lasts the whole 3 s**: the leader greets each member until it answers, and probes its etcd meanwhile. The time is counted in ticks of 100 ms, so a leader that was frozen itself accuses nobody.
The second look is skipped if the two writes before the removal did not have to wait. During a change of membership, a member that has just been silent for 3 s gets only 0.5 s.

## How it is checked
`tests/cluster/test_turnover.py` freezes all five voters, one every 5 s, and fetches a lost result while a node keeps restarting. The simulator's seeds from 16,000,000,000 on
replace a silent machine every 5 to 10 s during the storm, and afterwards keep restarting a node for as long as any client waits.

Of the first 300 such seeds, 8 failed, with two more faults of the same kind:

- **Three seeds:** we had left the *final* refusal of a failed job's lost outputs waiting for calm, on purpose, since a wrong one cannot be taken back. That was a wrong guess: the client then asks for ever.
  The leader now times each shard that clients keep asking for.
- **Five seeds:** a node that restarts within the failure timeout keeps its shards. If it lives less long than their round takes, the job stands still for good, and calls itself running.
  After three restarts a node is now spared like one that stutters, until it has lived three times as long as it used to.

With both mended, 1,200 of 1,200 passed.

The recorded check then found two more delays. A new leader of etcd began its predecessor's 3 s only after the election, and under load the quorum was still lost; every voter now counts its last failed greeting.
And a job waited 29 s for copies although every machine was back; the wait is now doubled only while some node that was away at the loss still is.

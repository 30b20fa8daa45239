# SM5. A change of leader forgot a round's core-hours

**Who found it.** A tester of the main job under faults, on 128 nodes of separate machines.

**How it showed.** `stats.core_seconds` was 23,478 in a calm run, and as little as 11,337 when the leader changed during round 1. The requests and the bytes between nodes were too low in the same way.

**The cause.** Nodes report what they have used once. The leader added that up in memory, and wrote it down only with the next saved round. Round 1 is most of a large job.

**The options.**

| Option | What it would still forget |
|---|---|
| Nodes report running totals, as the tester proposed | The share of every node that dies with the leader, such as a whole zone. The new leader would also have to know how much of each total is saved already |
| The totals ride in the view | Everything, when all core nodes lose their power |
| The leader saves them in the ledger within a round | A bounded part. Chosen |

**The fix.** The leader commits a job's totals whenever the core time has grown by a sixty-fourth, and at most once a heartbeat. It was a thirty-second at first, with which a leader that died just before a commit took over 6% of the time with it. A round's totals go on from that checkpoint.

**The test.** The simulator's `outages::the_time_spent_under_earlier_leaders_is_counted`, with the leader's death and with a power cut.

**What it cost.** A field in the job's state, and about 22 further commits for each doubling of a long round. A change of leader still forgets up to 3% of the total so far, and about a second of reports.

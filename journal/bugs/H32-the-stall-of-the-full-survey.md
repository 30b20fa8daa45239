# H32. A job waited for one node to replay all of a dead one's shards

**How it showed.** [The full survey](../the-full-survey.md) stood nearly still for 90 s at the end of round 1, after machines had been killed, and we did not know why.
The simulator does the same on 50 nodes, with two silences of 41 s at 98.8% of round 1:

    seamline-sim time --nodes 50 --side 14000 --tile-micros 4000000 --rounds 3 --weather --coast --freezes --kills 6 --refusals

The survey's logs are gone, so we cannot prove that its stall was this one. The earlier guess, that suspect shards could not be lent, no longer applies: there are no suspects since [J2](J2-poison-in-every-tile.md).

**The cause.** A dead node's shards went to the nodes that ran the fewest. A node that had restarted ran none, and so got them all.
It had to replay the finished ones, one after another, and replay cannot be lent. Their neighbours needed their borders, and the unfinished shards waited behind them.

**The fix.** Once a job whose tiles keep states has saved a round, no node gets more than twice its even share of a dead node's shards, unless the others have no room. Clusters of fewer than eight nodes place as before.

| Simulated | Seconds, before | After | Longest silence, before | After |
|---|---|---|---|---|
| The command above | 388 | 335 | 41.5 | 16.2 |
| 16 nodes and three kills, four seeds | 268 to 347 | 268 to 275 | 5.8 to 81.5 | 4.6 to 10.3 |

**The test.** `no_job_waits_for_one_node_to_replay_all_of_a_dead_ones_shards` in `crates/sim/tests/timing.rs`.

**The cost.** A node that has restarted stays short of shards for longer. It borrows tiles meanwhile, and a long job moves shards to it.

# Capping the bill
<!-- The cluster: How a user bounds a job's cores, and how a fleet shrinks by itself -->

**The problem.** Nothing bounded a job's cores, so an autoscaler that followed `seamline_workers_wanted` rented whatever would finish it within a minute. No worker ever left, and no report said what a job had taken.

## A cap on cores
| Option | Why not, or why |
|---|---|
| Tokens that the leader hands out | Exact, but every task would wait for the leader |
| An equal part for every node | With more nodes than cores a part is less than a thread, and no machine is ever free to leave |
| Whole nodes only | A cap of 4 means nothing on a node of 64 threads |
| **The fewest nodes that have the cores, which divide them** | Chosen. Each runner works its part out from the view, so there is no new message |

Such a job lends no tiles, since a helper's threads would be beyond the cap. It is still handed from node to node, so one that began on three core nodes spreads to the workers that come later.
When the parts change, the tasks that are under way finish first. In the simulator a job that was capped at nine cores had ten tasks for a moment. Painting the map is not capped.

## Idle workers
A worker that runs only sleeping shards holds nothing that the store lacks, so it counts as idle. That is the common case in the rounds in which only a sea still works. Without a store it stays, since the others might have no memory for its shards.

## What a job took
The nodes add up their tasks' times, and the ledger has the sum with each round. That is work, and not rent: it leaves out idle cores, and includes the waits for input. What a dead leader was told since its last round is lost.

Requests are counted where they go onto the wire, repeats included, by a meter that travels with the work's pulse. The planner notes it with each block, so that what is fetched ahead for a huge job is not charged to a small one beside it.

## A store that refuses
A throttled job's tasks take longer for each thread that is added, so by their time it wanted ever more workers. While one request in a hundred is refused, it now counts for 1.2 times the cores that its tiles really compute on. No autoscaler has been run against that.

**What is left.** The count leaves out the submission, the publishing and the results, and one process has none.

# Work that nobody waits for
<!-- The cluster: How archiving gives way under a store's limit -->

Archiving folds each shard's log into a result, and no client waits for that. Yet under a rate limit it put the whole cluster out of use ([FL4](bugs/FL4-archiving-under-a-rate-limit.md)). It also began 8 s after a job's last fetch, which can be in the middle of publishing.

## What changed
- **The protocol hears of refusals.** The driver repeats a refused request by itself, so the protocol used to see only a delay. It now gets `Input::StoreBusy`.
- **A job has a window of orders.** It begins at 8, doubles up to 128, and is halved when a node or the leader itself is refused, or an order comes to nothing.
- **A node's folds rest for half a second after any refusal,** and begin again with one request. A single request in a loop would still take every token of the store's bucket as it comes.
- **An order is repeated, not moved,** while its node says that it is at work. That folds multiply on a slow store was a lead from a review. The code had the fault, but we did not run the old build on this scene.
- **A reading keeps its entries when a request fails,** and a failed write keeps its result. Either goes only when nobody has asked for 12 s, or when others need the memory and the store works for them.
- **A job in the store is archived after it is published,** or once nobody has fetched it for five minutes. Neither the simulator nor a test of its own covers this rule.

## What it gains
These are single runs of `crates/sim/src/staged/archiving.rs`, with 3 core nodes and 24 workers that are replaced when the job ends. The changes were measured only together.

| Scene | Result |
|---|---|
| 256 shards, 60 requests a second | Archived in 172 s with 6,817 reads and 2,804 refusals. Three small jobs took 1 s each meanwhile, and the leader stayed |
| 48 shards, up to 6 s each way | 270 s, and 1,620 reads for at most 1,440 entries |
| 48 shards, a third of all requests fail | 63 s, and 1,528 reads |

The limit alone would allow the first in 118 s. On real processes the old build had made 52 of those 256 results after six minutes and 19,000 reads, under 16 leaders.

## Options that lost
- **Take slow answers for the sign of a limit.** One answer in a hundred takes 2 s on a healthy store, so a quarter of the orders for a log of 30 entries would look refused.
- **Halve the window for any failure.** One worker with expired keys would then hold it at one.
- **One window for all jobs.** A small job would wait for the end of a huge one's archiving, or need a fair line beside it.

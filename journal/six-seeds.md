# Six seeds of a hundred thousand
<!-- Checking and measuring: Where a node held memory that nobody counted -->

**The problem.** [Seven seeds failed](the-simulator.md#the-hundred-thousand-again-on-the-finished-engine) at 9374bb4, and the cause of most was
not known. Six are here. A seed changes its course with every change of the protocol, so each is now a scenario written out by hand
(`crates/sim/src/staged/old_seeds.rs`), and each of those fails on that commit.

The memory was found by taking a node apart and weighing each of its fields as it was dropped. The five failures had four causes.

| Seed | Cause | Mended by |
|---|---|---|
| 50768 | A holder returned with a round that was not yet judged. It became the holder again just after its report had been read, and nothing made the leader look again | Looking at a job whenever its slots change |
| 92533 | A shard was weighed only when a task or the disk had had its tiles. States that a borrower sent back went uncounted: 0.8 of 4 MB | Weighing it then too |
| 46603 | Entries wait in memory until their round is saved. Admission took a quarter of them for snapshots, but with `replay_rounds` 1 all are: 3.0 of 4.8 MB | Entries spill like tiles, and logs are loaded only as memory allows. Admission no longer counts states for each shard at all |
| 51518 | Each link encoded its own copy of the entry that it was sending, and nobody counted those: 1.2 of 1.5 MB | Messages are encoded a fragment at a time |
| 44815, 58089 | A message had lost one fragment, and the others were kept for 8 s | They go after a heartbeat, once the last fragment or a later message has come |

**The scenario for 51518 was harsher than its seed, and still failed after that fix.** With seven peers on thin links, a node had a
different large message half sent to each, and one half received from each. Now only two huge messages at a time may go beyond a
queue's limit, in each direction, and admission sets aside room for them. A node of 1.5 MB therefore refuses that job, as the seed
always allowed, and the scenario also runs it in 2.8 MB, where the old code held 3.3.

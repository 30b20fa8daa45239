# FL4. Archiving collapsed under a rate limit

**Who found it.** A tester of the fleet at its limits.

**How it showed.** A job of 256 shards and 30 rounds ended, its workers were replaced, and the store allowed 60 requests a second. After six minutes and 19,000 reads, 52 results were written. There had been 16 leaders, and a job of 256 x 256 pixels had taken 132 s.

**The cause.** An order to fold went to another node after a fixed 8 s, while the first read on. A reading was thrown away whole when one of its requests failed. Nothing let commits go first.

**The fix.** A job has a window of orders, which the store's refusals halve. An order stays with a node that is at work on it, and a reading keeps its entries. See [work that nobody waits for](../work-that-nobody-waits-for.md).

**The tests.** `crates/sim/src/staged/archiving.rs`, and the tester's own in `tests/cluster/slow_bugs_of_fleets.py`.

# KN74 and KN55. Tests that count requests failed by timing

**Found by** whole runs of the tests under load, once each.

**How they showed.** `test_a_request_brings_many_blocks[stack]` counted 200 requests, where it usually has 67 and allows 191. `test_each_chunk_is_asked_for_once_and_an_absent_one_never` counted 1.12 for a chunk, where 1.1 are allowed.

**How they were reproduced.** Load alone had not done it in sixty runs, and nor did a slow server: with answers delayed by up to half a second the first count stayed at 67. So my first guess, hedging, was wrong for that one. What did it was to delay single threads, with `strace -e inject=futex:delay_exit=20000:when=9+7`. Sixty such runs had up to 177 requests.

**Cause of KN74.** The planner joins only the blocks of tiles that have been announced, and a shard's tiles are announced once it has ended round 0. If a thread is held up in that round, round 1 begins without the late shards. I thought that this took two solving threads, but one gave up to 197 requests too: the protocol has a thread of its own. Their blocks are stepped over, and each late tile then takes a request for each row of blocks in each file: twenty here. With `--shards 1`, sixty runs under the same delays had 43 to 48.

**Cause of KN55.** A calm run has 1.067 requests for a chunk, since the submission's samples are read again. Hedges may add one for twenty answers, which makes 1.12.

**Fix.** Both tests were wrong, in that they held a count that depends on timing to a fixed limit. With one shard, the first now allows 128 requests and not 192. A reviewer objected that several shards were then no longer covered, so those are held to what any timing allows: one more request for each row of a tile's blocks. That is the old 192 where a block has all bands, and 448 of 1,280 blocks where it has one. A hedge now has the header `seamline-hedge`, and the tests that count requests leave those out and keep their limits. Four others had the same weakness, three of them with an exact count. The budget of hedges has its own test, on a simulated clock.

**What is left.** A late shard does cost requests, once, at the start of round 1. That is a matter of speed: a run could keep the blocks that it steps over, since it fetches their bytes anyway.

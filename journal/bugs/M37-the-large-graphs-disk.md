# M37. The README's large graph needed 6.6 TiB of disk

**How it showed.** A dry run of `regions:100e6` on a cluster asked for 6.6 TiB of disk, or 33 machines with 200 GiB each. The 222 GiB in [M3](M3-forgotten-messages.md) came from a dry run in one process, which logs no states.

**The cause.** M3 let a tile keep all its messages, and meant admission to expect the old size. But the disk for a shard's copies followed the usual sizes only if a program stated a usual record, and graphs state only a usual state.

**The fix.** Either one now makes admission go by the usual sizes. By a dry run on nodes of 2 threads and 8 GiB, the graph needs 859 GiB of disk in all, which is 27 GiB on each of 32 machines. With 40 GiB each, 22 machines would do, and memory alone asks for 17. The worst data would take 7.9 TiB.

**The test.** `cluster/test_limits.py`: the largest graph that was measured.

**The cost.** A graph whose tiles keep far more than is usual may be admitted, and then pause for want of disk, as a grid may.

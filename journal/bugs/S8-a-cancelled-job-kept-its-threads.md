# S8. A cancelled job kept every thread

**How it showed.** A job with 10,000 sweeps was cancelled, and two minutes later no other job had run.

**The cause.** A tile on a thread cannot be stopped.

**The fix.** The protocol tells the driver when a job's program is no longer needed. If a tile of it is still running 2 s later, [its child](J2-poison-in-every-tile.md) is killed.
The other jobs' tiles are repeated in children of their own, so no user can keep a long tile from finishing by cancelling again and again.

**The test.** `test_hangs.py`: a job that was cancelled holds no thread, whether it was running or paused.

**The cost.** The other tiles that were running in that child are computed twice, and its cache of decoded input is lost.

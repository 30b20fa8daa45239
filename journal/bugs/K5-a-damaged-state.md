# K5. A damaged `--state` of an ended job never recovered

**How it showed.** One flipped bit in the folded log of a job that had ended made the command exit with 1, every time.

**The cause.** The leader waits 12 s for lost copies before it rewinds, and the fetch gave up after the same 12 s. A cluster's client asks again, and one process did not.

**The fix.** One process [asks again](R38-a-silent-wait-on-a-dead-disk.md) for as long as the outputs are being made again.

**Test.** `test_own_disk`: a damaged state. It damages every entry of one shard, so that the fault always strikes, and it fails when only this fix is taken out.

**The cost.** None.

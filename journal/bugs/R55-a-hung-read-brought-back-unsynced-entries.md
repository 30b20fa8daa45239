# R55. A read that had hung brought back entries that were never synced

**How it showed.** In seed 20270816505, one of 70,000, round 3 was shown while only one machine had synced shard 2. A power cut on the two others, and the loss of that one's disk, would have taken back a round that was shown as saved.

**The cause.** Two replicas appended the round's entry, and their syncs failed, so rightly it did not count. Each later began to read the segment whole, to check it, and the disks hung. The segments were set aside. A segment that is set aside is synced before it is read again, because all that is then found in it counts. But the older read, which had no sync before it, ended when the disk came back, and was taken for that reading. Both replicas reported the unsynced entry.

**The fix.** When a segment is set aside, a sweep of it that is still out counts as failed. The next try syncs first.

**The test.** The seed, in `seeds_that_once_failed_pass`.

**The cost.** After a hang, one segment may count again about a second later.

# R56. Entries that a disk had failed to write passed for saved

**How it showed.** By reading [R55](R55-a-hung-read-brought-back-unsynced-entries.md), and then on ext4, over a device that failed for a moment. The first sync of a file failed and the second succeeded. All 20 MiB could be read, but after mounting the disk again only 3 KiB of them were there.

**The cause.** Linux reports a failed write to one sync only, and keeps the data in its page cache as if it had been written. A node rightly counts nothing after a failed sync. But when it is restarted, or reads a segment that it had set aside, it syncs the file and counts all that it then finds.
So a round or an upload could be confirmed on copies that the next reboot would take. The simulator missed this, because its disk drops such data at once.

**The fix.** The real disk now behaves like the simulated one. When a sync fails, the file is cut back to its length at the last sync that succeeded. If that fails too, or an earlier process wrote the file, it is dropped from the page cache.
Dropping comes second because ext4 then gives errors for the lost part, which takes the whole segment out of use until the disk is mounted again.

**The test.** `what_a_sync_has_failed_to_save_cannot_be_read`, in `crates/node`. Dropping from the cache needs a failing device, and was only tried by hand.

**The cost.** One `fstat` for each sync.

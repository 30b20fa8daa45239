# B8: uploads took the room of an import

**Found by** a tester of disks.

**How it showed.** After a recovery, a node that could not read its segments for some seconds never imported them, and six results could not be fetched.

**The cause.** Former segments counted for nothing, so their room went to repairs of uploads.

**The fix.** They count until they are deleted, for all but the importer. It is part of [one account of room](../one-account-of-room.md), which gives the costs.

**The test** is `spare_uploads_leave_room_for_results_that_are_imported_late`. The tester's own case now needs `cluster recover --skip-unreadable`. With that it fails on real nodes without the fix, and passes with it.

# G5: two users kept a third from uploading

**Found by** a tester of guards.

**How it showed.** Once two users had used up their shares, a third could not upload 2 MiB.

**The cause.** The sixteenth that was to stay open was counted beside the largest user alone.

**The fix.** Each user may have a sixteenth, as far as that leaves as much again for the next. A forgotten job's blobs still stay for their hour. To free them sooner is not safe by itself, since another submission may just have been promised the same blobs. It is part of [one account of room](../one-account-of-room.md), which gives the costs.

**The test** is `test_two_users_keep_no_third_from_uploading`.

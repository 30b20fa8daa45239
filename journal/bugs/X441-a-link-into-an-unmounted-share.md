# X441. A job is done although its link has led into an unmounted share

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** A confirmed map is not in place, after an ordinary fault (promises 44 and 118). `latest.tif` is a link to `share/map.tif`, which is not there yet. A detached job names the link, on a cluster of one machine. That restarts, and the share is not mounted. The job writes into the bare mount point and is `done`, and the share never gets the map. `fetch` still has the answer. If the target lies in a folder of the share, the job fails within three seconds instead. A job that names the target itself waits in both cases, and asks whether the share is mounted.

**Cause.** Today's "Write through a link whose target is not there yet" caused the false `done`. `Log::unread` now follows such a link, but `real_name` does not. So `mount_points` notes the mount of the link, which stays, and `claim_again` takes the folder for one that was emptied. X443 has the same cause. The failure is older, and also hits a link whose target was there at the submission: a link into a missing folder is `Unusable` and not `Unseen`, even for one who has a claim.

**Fix.** That change was undone, which ends the false `done`. A link whose target is not there is now [refused at the submission](P409-a-link-to-nothing.md). If the target was there then, a cluster of one machine waits, since the mount points differ. One of several machines did not compare those if another saw its probe. But the probe of a broken link lies beside the link, and says nothing about the share. It now compares them in that case too.

**Test.** `test_a_job_waits_for_the_share_behind_its_link`.

**Cost.** A job also waits, and says why, if somebody removes a link's target on another file system while it runs.

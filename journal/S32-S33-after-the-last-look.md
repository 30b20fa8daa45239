# S32, S33. A file that came after the last look

**How it showed.** A file was put at OUT by hand while a job's confidence was being put in place, which may take long in another storage. The job replaced it (S32).

**Cause.** [The last look](S29-S30-a-file-that-came-while-the-leader-waited.md) came before both files.

**Fix.** The publisher looks at OUT again after the confidence.

**S33** is a file that is put there between that look and the last step of the commit. That is a few calls on a disk and a few requests in a store, unless the leader freezes there.
A job now notes what is at OUT before the publisher checks it, and its last step replaces only that.

| Storage | The last step |
|---|---|
| A free name on a disk | A rename that replaces nothing, or on NFS a hard link |
| A file on a disk | The two names are exchanged. If what came out has another length or time, they are exchanged again |
| A `.zarr` on a disk | The same. On NFS the old folder is looked at once it has been moved aside |
| S3 and Azure | The copy, or the request that completes the upload, names the version |

**S33 is open** where there is no such step.
- Google's store takes no condition on the completion of an upload, and some S3 servers ignore it. A plain conditional `PUT` would not do, since [it can arrive late](F27-stores-without-conditional-copies.md).
- NFS cannot exchange two names. To move the old file aside first would leave readers without a map in every ordinary replacement, and until the next writer if the leader died there. So the job only looks again, just before its rename.
- A file that came in the instant before an exchange has a hidden name until it is put back. If the leader stops just then, it is [kept under another name](S38-a-file-under-a-hidden-name.md).

**What is left to try** would narrow S33, and not close it. On NFS, a hard link to the old file would save what is written into that file in the last instant, but not a file that is moved over it.
In Google's store, a copy from a staged object could name the old object's generation, but the tests' stand-in for that store knows no generations. Nothing helps in a store that ignores conditions.

Neither was done. The link would have to be kept for a while, since another NFS client's writes arrive and show late, and nobody can say for how long. It would also give each such map a second name, for which a node refuses it as an input.
The copy would replace the last step of every `.tif` in Google's store, and the way in which a late one is revoked, by code that no test here can run. A mistake there would harm every job, and S33 harms only a write by hand in one instant.

Our own writers do not depend on any of this, since they revoke each other.

**Tests.** Those that name these IDs in `tests/cluster/test_owners.py`, `crates/raster/tests/changes.rs` and `crates/io/src/output`. The tests' S3 server now checks the condition of an upload's last request, as Amazon's does.

**Cost.** One more look at OUT for a job with a confidence, and a few more calls on a disk. A job's plain file has a second, hidden name for a moment.

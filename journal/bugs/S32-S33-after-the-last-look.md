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
| A file on NFS | The old file gets a second name by a hard link. If it has another length or time after the rename, it is put back |
| A `.tif` or a `.vrt` in Google's store | A copy from the attempt's folder, which names the old object's generation |
| S3 and Azure | The copy, or the request that completes the upload, names the version |

**S33 is open** where there is no such step.
- Some S3 servers ignore conditions. A plain conditional `PUT` would not do, since [it can arrive late](F27-stores-without-conditional-copies.md).
- The metadata of a `.zarr` in Google's store is still put in place by uploads, which take no condition. Its versions come from a listing, which gives us no generations.
- In any store, a chunk of the old `.zarr` that is edited after the job's last look goes with the other old chunks.
- NFS cannot exchange two names, so a file that is *moved* over the old one in the last instant is lost. So is a write that another NFS client sends only after the job's look at the second name, or one just before the leader stops.
  To move the old file aside first would leave readers without a map in every ordinary replacement, and until the next writer if the leader died there.
- A file that came in the instant before an exchange has a hidden name until it is put back. If the leader stops just then, it is [kept under another name](S38-a-file-under-a-hidden-name.md).

**Two ways to narrow it were tried later, and both were kept.** They are the rows for NFS and for Google's store. The hard link saves what `cp` or a program writes into the old file, and lasts only for the rename, so no map keeps a second name.
For Google's store, the tests' stand-in now counts generations as Google documents them. A job's `.tif` is uploaded into its attempt's folder, by an id that can be used only once, and is copied from there. So a late copy fails for want of its source,
and for its generation too. Commands publish as before. Neither has been run on a real NFS or in Google's own store. Nothing is left to try in a store that ignores conditions.

Our own writers do not depend on any of this, since they revoke each other.

**Tests.** Those that name these IDs in `tests/cluster/test_owners.py`, `crates/raster/tests/changes.rs` and `crates/io/src/output`. The tests' S3 server now checks the condition of an upload's last request, as Amazon's does.

**Cost.** One more look at OUT for a job with a confidence, and a few more calls on a disk. A job's plain file has a second, hidden name for a moment, and on NFS so has the file that it replaces.
In Google's store a job's `.tif` is stored twice for a moment, which a bucket with a least time of storage charges for.

# S32, S33. A file that came after the last look

**How it showed.** A file was put at OUT by hand while a job's confidence was being put in place, which may take long in another storage. The job replaced it (S32).

**Cause.** [The last look](S29-S30-a-file-that-came-while-the-leader-waited.md) came before both files.

**Fix.** The publisher looks at OUT again after the confidence.

**S33 is open.** A file that is put there between that look and the last step of the commit is still replaced. That is a few calls on a disk and a few requests in a store, unless the leader freezes there.
No fix covers all storage. A disk has no rename that names the file which it replaces, and whoever has the old file open can write into it at any time. Many stores ignore conditions.
The gap could be closed for a free name on a disk, and in S3 and Azure, by handing the version that was looked at down to each format's last step. That has not been tried.
Our own writers do not depend on the look, since they revoke each other.

**Tests.** Those that name these IDs in `tests/cluster/test_owners.py`.

**Cost.** One more look at OUT, for a job with a confidence.

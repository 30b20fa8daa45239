# S26. A leader that dies between a commit and its record (open)

**How it shows.** A map is put in place, and its owner is recorded a moment later. If the leader dies in between, the next one cannot tell the job's file from one that was put there by hand since, and replaces either.
If the job is also cancelled, nobody records the file, and its user's next job is refused.

**Cause.** The storage and etcd share no transaction, and a file does not say which job wrote it, since it must have the same bytes wherever it is made.

**What was done.** The next leader now records such a file as the user's before it writes anything, and afterwards trusts no file without an owner. Before, both faults were open for the whole of its rewrite, which can take hours.
They remain from the commit until the next leader begins. Since [F26](F26-a-detached-job-and-a-later-command.md), a raster is taken for the job's own only if it has the job's digest.

**What would close it.** To record the new file's stamp before the commit. On a disk each writer would have to give that of its staged file. A store names an object's ETag only once it is in place, so there it would take a hash of the content.

**Tests.** The two that name this ID in `tests/cluster/test_owners.py`.

**Cost.** One more transaction in etcd for each file, after such a death.

# S26. A leader that died between a commit and its record

**How it showed.** A file was put in place, and its owner was recorded a moment later. If the leader died in between, the next one took any file without an owner at that name for the job's own, unless it was a raster, and replaced it.
If the job was also cancelled, nobody recorded the file, and its user's next job was refused.

**Cause.** The storage and etcd share no transaction, and a file does not say which job wrote it, since it must have the same bytes wherever it is made.

**Fix.** The publisher announces each file in etcd before it puts it in place, with a proof by which anybody can know it later. On a disk that is the stamp of the staged file, which a rename keeps.
In a store it is a hash of the content, or of the signature of a Zarr's metadata. A file belongs to a user if it has the recorded stamp or the announced proof.
The announcement is kept with the owners and not with the job, so it outlasts a cancel and a `forget`. The guess from a raster's digest is gone, and so is the mark of 100%.

**Tests.** Those that name this ID in `tests/cluster/test_owners.py`.

**Cost.** The records of owners have changed, on the wire and on disk. A job's `.tif` in a store is read back once after its commit, and again by each check while it is known only by its announcement.

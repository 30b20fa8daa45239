# S15. Any user's job replaced any file under a write root

**How it showed.** Bob's job replaced the map that Alice's job had published. His learning job replaced `thesis.pdf` with weights.

**Cause.** A node writes with its own rights, and nothing recorded whose a file was.

**Fix.** When the cluster publishes a file for a user, it records the user, a hash of the file's real name, and a stamp of the file: its size and time, or its ETag.
The records are part of the users in etcd, so they outlast the job, are mirrored on every node, and merge in a recovery. A job may replace a file only if its user has a record of that very file, or is an operator.
So a file that was put there by hand is safe, even under a name that the user once had. This is checked at submission, before publishing begins, and right before the commit.
A name that is free goes to the job that was submitted first, so a quick job cannot take it from another user's slow one.

A file is [announced before its commit](S26-a-commit-without-its-record.md), so it has its owner whenever the leader dies.

There were two other ways into somebody's map. An output could lie inside a `.zarr` or a `.vrt.pieces`, or be a sidecar such as `.aux.xml`; only operators may name those now.
And `POST .../pieces` stored a piece in any unfinished map whose folder the caller could name. A piece now carries a secret of its publisher's, whose hash is in that folder's marker.

**Tests.** `tests/cluster/test_owners.py`, the tests in `crates/protocol/src/api/owners.rs`, and `a_piece_is_stored_only_for_whoever_knows_the_pass` in the raster crate.

**Cost.** The wire and disk formats change. A user's publication takes about five more transactions in etcd; an operator's takes none.
A map that was changed, touched or copied by hand, or was written by its user's own command or by an operator, has no owner: its user must remove it before a detached job can take its name.
The cluster remembers 8,192 files, and beyond that the user who has the most loses their oldest.

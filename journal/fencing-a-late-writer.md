# Fencing a late writer
<!-- Data in and out: Why a result is moved into place from a folder that its successor can empty -->

This mechanism has been replaced by [a log beside the output](a-log-beside-the-output.md).

**The problem.** [Publishing without a client](publishing-without-a-client.md) left a hole. A publisher checked its marker and then sent a request, and it could freeze in between.
If it woke after a later job had published to the same OUT, its index named pieces that were gone, or its chunk landed in the later map, which then held wrong labels and gave no error.
`tests/maps/test_late_writers.py` holds back each of a writer's requests in turn, or stops it at each system call, and lets a later writer finish meanwhile. It broke a `.vrt` on a disk and in a store, and a `.zarr` in a store.

A check can always be overtaken, so the storage itself has to refuse the request (Kleppmann, *How to do distributed locking*, 2016).

| Option | Why, or why not |
|---|---|
| Conditional writes, with `If-Match` and `If-None-Match` | Our first plan. An ETag in S3 is a digest of the content, and two nights' maps share many chunks, so an old version can come back. A first write has no version to be fenced with, and a cancel changes none. Disks have no such thing |
| Requests that expire, and a successor that waits them out | It rests on clocks, and every takeover waits |
| New names for each attempt | Right for the pieces of a VRT. But Zarr fixes a chunk's name, and has only two ways to spell it |
| **Write into the attempt's own folder, and *move* files out of it. A successor empties the folder** | Chosen. A late rename or server-side copy finds no source. It is one idea for disks and for all three stores, and needs no feature beyond the copy |

It also replaced the rule that all publishers of a job write the same names. That rule had a bug of its own: a job's id follows from its key, so a forgotten job's key could overwrite its published pieces in place.
The nodes now write only names that are never used again, so they no longer look at the marker before each chunk. The publisher makes one copy for each instead, 64 at a time.

**Who may revoke whom.** A stale leader that wakes just before it begins would revoke the later job's attempt. So an attempt lists the others *first*, then asks etcd whether it is still wanted, and revokes only what it has listed.
A command without a cluster has nobody to ask. If it is frozen before it shows itself, it simply is the later writer.

**Deletions cannot be moves.** The replaced Zarr chunks must go, and the next map but one takes their names again. Keeping them for ever would be safe, but doubles the storage and leaves arrays that no longer belong.
So each is deleted with `If-Match` and the ETag that it was listed with, and every file is signed with its attempt, so that no ETag recurs. That took gzip in place of zlib, which has no room for a comment.
`object_store` has no conditional deletion. We add the header after signing, which only S3 allows.
At first we deleted all the same in other stores, and listed that as a risk. But it could lose a later map's chunks without any error. So a probe now asks the store to delete a file in a version that it does not have, and unless that is refused, the old chunks stay.

**What remained** has since been closed: [late deletions and the last request of a `.tif`](bugs/F8-F9-F10-F11-F13-late-requests.md), and [an upload and its copy that are both late](bugs/F27-stores-without-conditional-copies.md).
We also assume that a store's copy is atomic against a deletion of its source, and that Azure copies within an account at once. The conditional deletion was tested against moto, and not against Amazon.

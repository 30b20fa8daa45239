# F69. Some edits of a map were not seen, so the user's next job replaced it

**How it showed.** [F66's page](F66-a-part-deleted-or-moved-there.md) admitted the first two of these, a reviewer of that fix found the third, and its fixer found the rest. After each, the same user's next detached job destroyed the edit.

- A chunk or a piece was copied over another, or two pieces changed names.
- A piece or a chunk was corrected in place by a tool that keeps its time. So was an index, a `.tif` or a `.npy`.
- A `.zattrs` or a coordinate was changed, and `.zmetadata` was not.
- A piece of an older map was put in, or a whole folder of them. To rename a folder changes no time of its files.
- A file of the user's own was put among the chunks or pieces.
- In a store, a part was edited in the second in which the map was published.

**Cause.** Times decided which parts were looked at, and a part's signature did not say where it belongs, or for a chunk what it holds. A single file was known by its length and time.

**Fix.** The content decides, and no part is trusted for being old.

| File | What it is known by |
|---|---|
| A chunk | A checksum in gzip's comment, which covers its bytes, its name and its attempt |
| A piece | Its checksum, as before. The index has a digest of all those with their names, so the pieces of two runs are still the same bytes |
| A Zarr's metadata | It must say what `.zmetadata` says. In a store it may also be from a commit that was broken off, which a checksum in its white space proves |
| A single file on a disk | Its length, its time and a hash of its content |
| Anything else in the map | It is an edit, unless its name is that of a sidecar such as `.aux.xml`, or of a writer's temporary file |

To read a whole map every night would take too long. So the index also has a *seal*, a digest of the listing of its parts: their inodes and times of change on a disk, and their ETags in a store.
While the seal holds, only the parts from the clock's last step before the index are read. A `chmod`, a backup by hard link or a restore breaks it, and then the parts are read and found to be ours.
A process remembers such a verdict for as long as the listing stays the same.

Two neighbours were mended with it. A job that gave up in a store "mended" a `.zattrs` that had been edited, and swept away what had been added. And the old pieces of a `.vrt` were removed although one had been edited
after the job's last look. They now stay in their folder.

**Tests.** Those that name this ID in `tests/cluster/test_owners.py`.

**Cost.** An existing `.tif` or `.npy` on a disk is read to its end by each process that looks at it, at the submission and at the publication, and so is the new one after its commit. The same holds for the old parts of a `.zarr` or a `.vrt` whose seal is broken.
Each look at a `.zarr` reads its metadata and coordinates. To publish a `.vrt` reads the last bytes of each piece, and a `.zarr` is listed once more. A chunk is 16 bytes longer.
A map that an earlier commit of 0.3.0 has published on a disk, or as a `.zarr` in a store, counts as edited, and must be removed once.

# Attacking the writers
<!-- Many bugs at once -->

Somebody who had not written the fixes of F26, F28, F29, S24, S25, S27 and S36 tried to break them, and read every step of every writer for a late one.

| Fix | Verdict |
|---|---|
| F26 | Broken by [a later map with the old bytes](bugs/F41-a-later-map-with-the-old-bytes.md), and by [files that came while the leader waited](bugs/S29-S30-a-file-that-came-while-the-leader-waited.md) |
| F28 | Broken [at the same instant, by a clock, and on NFS](bugs/F32-F33-F34-the-order-of-plain-files.md). After the fixes, 920 races of two to five writers of one file all left the latest answer |
| F29 | Broken by [a linked chunk, and by the pieces of an input](bugs/F40-F42-F43-more-files-that-an-output-took.md) |
| S24 | Its neighbour: [a folder with a sidecar's name](bugs/F40-F42-F43-more-files-that-an-output-took.md) was removed |
| S25, S27, S36 | Only read. Nothing was found |

The other late steps were [a marker that arrived again](bugs/F35-a-marker-that-arrived-again.md), [deletions of sidecars](bugs/F36-F37-late-deletions-of-sidecars.md), [an export](bugs/F38-two-exports-into-one-folder.md),
[a `.tif` in Azure](bugs/F27-stores-without-conditional-copies.md) and [a first Zarr](bugs/F44-a-later-zarr-moved-aside.md). All are mended.

**Not tried:** a real NFS, a clock that was really set, and the stores of Amazon, Google and Microsoft themselves.

## The fifth attack

| Fix | Verdict |
|---|---|
| F61 | Holds for a mounted Zarr, guide, source of a VRT and folder of arrays, and refuses no mere copy. A mounted file that has another hard link is still replaced, and lives on under that link |
| F62 | Holds. Fourteen more forms of an empty `SRS` and of a nodata value's bytes were read as GDAL reads them |
| F63 | Holds, also with a real folder or `..` between the links |
| F64 | Only read. Both names are real names by then, so only a URL is relative |
| S38 | Broken by [a change inside a Zarr, and by two writers that clear up at once](bugs/S39-S40-a-zarr-under-a-hidden-name.md). That led to [F65](bugs/F65-a-map-corrected-by-hand.md), which needs no fault at all |
| K37 | Its test fails without it. It did not help [a program that is killed](bugs/K38-a-lock-that-a-worker-kept.md) |

**A forked child also keeps the lock that orders plain files,** and that is no bug. Nobody waits for that lock, and it only puts later writers after one that did begin earlier. A test in `staged.rs` now shows that.
The only other lock is that of a keeper on Ray, whose children close it as they start.

## The sixth attack

| Fix | Verdict |
|---|---|
| F65 | It missed [a part that was deleted or moved there](bugs/F66-a-part-deleted-or-moved-there.md), and let [a busy node refuse a nightly job](bugs/F67-a-busy-node-refused-a-nightly-job.md). GDAL reads the longer pieces. Statistics stop no job that replaces a `.zarr`, but [they do for a `.vrt`](bugs/F68-statistics-in-a-vrt.md), as they did before |
| S39, S40 | Only read, and their tests run. No fault was found |
| K38 | Holds with the Python package: a killed program's job goes on while its forked worker lives |

## The seventh attack

| Fix | Verdict |
|---|---|
| F66 | It holds for what it claims, and its test in a store fails without it. A part that was deleted, replaced by a link, or corrected and touched is seen. No map was refused after a `chmod`, a `touch` or a restore of its parts, nor for empty chunks, marginals or a confidence map. [Three kinds of edit are not seen](bugs/F69-edits-that-look-like-our-own-work.md) |
| F67 | It holds, and its test fails without it. By reading, the answer is still 422 if the others release their memory in the instant between the end of the 2 s of waiting and the look at who holds it. That became [F80](bugs/F80-a-refusal-in-one-instant.md) |

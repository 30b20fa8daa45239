# Attacking the writers

Somebody who had not written the fixes of F26, F28, F29, S24, S25, S27 and S36 tried to break them, and read every step of every writer for a late one.

| Fix | Verdict |
|---|---|
| F26 | Broken by [a later map with the old bytes](F41-a-later-map-with-the-old-bytes.md), and by [files that came while the leader waited](S29-S30-a-file-that-came-while-the-leader-waited.md) |
| F28 | Broken [at the same instant, by a clock, and on NFS](F32-F33-F34-the-order-of-plain-files.md). After the fixes, 920 races of two to five writers of one file all left the latest answer |
| F29 | Broken by [a linked chunk, and by the pieces of an input](F40-F42-F43-more-files-that-an-output-took.md) |
| S24 | Its neighbour: [a folder with a sidecar's name](F40-F42-F43-more-files-that-an-output-took.md) was removed |
| S25, S27, S36 | Only read. Nothing was found |

The other late steps were [a marker that arrived again](F35-a-marker-that-arrived-again.md), [deletions of sidecars](F36-F37-late-deletions-of-sidecars.md), [an export](F38-two-exports-into-one-folder.md),
[a `.tif` in Azure](F27-stores-without-conditional-copies.md) and [a first Zarr](F44-a-later-zarr-moved-aside.md). All are mended.

**Not tried:** a real NFS, a clock that was really set, and the stores of Amazon, Google and Microsoft themselves.

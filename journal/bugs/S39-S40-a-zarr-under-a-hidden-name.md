# S39, S40. A changed `.zarr` was still cleared away with a stopped writer's leftovers

Both came from attacking [S38](S38-a-file-under-a-hidden-name.md). Each needs a change by hand just before a job's exchange, and a leader that stops just after it.

| ID | Cause | Fix |
|---|---|---|
| S39 | The note knew a `.zarr` by its top folder, which does not show an edit of `.zattrs` or of a chunk. It also called a folder checked that the job had yet to compare with the one that it had seen | The note has a hash of the names, lengths and times of all files in the group and its arrays. The job compares before the exchange too |
| S40 | Two writers cleared up at once. The one that did not get the folder removed the note, and the other then took the folder for rubbish | Only whoever gets the folder removes its note. A note without a folder is removed by anybody |

**Tests.** Those that name these IDs in `crates/io/src/output/exchange.rs` and `crates/raster/tests/changes.rs`.

**Cost.** To publish a `.zarr` on a disk takes a look at each chunk of the old map and of the new one.

# S38. A user's file was cleared away with a stopped writer's leftovers

**How it showed.** A file was written to OUT in the instant before [a job's exchange](S32-S33-after-the-last-look.md), and the leader was killed before it could undo that. Its successor deleted the file.
So it did for a `.tif`, a `.vrt`, a `.npy`, and something added to a `.zarr`.

**Cause.** The file then had a name in the writer's hidden folder, and all that lies there was taken for rubbish.

**Fix.** Before an exchange, the writer leaves a durable note of the two things that may go: its own, and what it has checked at OUT, each by length and time.
Whoever clears up gives anything else the name `OUT.kept-NUMBER`. It is not put back, since the job's result is whole and may have been confirmed by then.
For a `.zarr`, they are [those of all its files](S39-S40-a-zarr-under-a-hidden-name.md).

A job's file also no longer takes the place of a folder, which an exchange would allow and a rename does not.

**Tests.** Those that name this ID in `crates/io/src/output/exchange.rs`. The four formats were also tried on a real node, which strace held on both sides of the exchange.

**Cost.** Two more syncs for each `.zarr`, and for each file that a job replaces, on a disk.

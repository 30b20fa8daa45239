# F47. A late writer moved a later Zarr aside on NFS

**How it showed.** Where two names cannot be exchanged, a `.zarr` is replaced in two steps. A writer that was frozen before the first, and woke after a later one had published, moved that map aside and then back.
All writers used one name for that. So if the later one was just clearing up, it would remove its own new map, and report success.

**Cause.** The first step was not fenced. This was left by [F44](F44-a-later-zarr-moved-aside.md).

**Fix.** The old map is moved *into* the writer's own hidden folder, which a later writer has removed. Whoever finds or removes such a folder first puts the old map back, if nothing has taken its place.

**Tests.** Those that name this ID in `tests/maps/test_overtaken_writers.py` and `crates/io/src/output/leftovers.rs`.

**Cost.** One more rename there. If the writer is killed just before that, the old map stays inside the new one as `.seamline-old`, until the next writer replaces both.

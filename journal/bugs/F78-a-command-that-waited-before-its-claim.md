# F78. A command that had to wait before its claim replaced a later command's map

**How it showed.** A tester of the clients started a command whose input came slowly, or whose cluster was frozen. A second command published to the same OUT and ended with 0. The first then went on, replaced that map, and ended with 0 too.
So did a `fetch` of a running job that was frozen until its round had been superseded.

**Cause.** [F12's fix](F12-a-command-that-froze-early.md) gave a writer its place in the order when it claimed its output, and that needs the model's shape. A `fetch` that started again took a new place.

**Fix.** A command takes its place first of all. For a raster it puts its marker and lists the earlier writers, and for a plain file or a certificate it takes a ticket, which the file later carries. The claim carries on from there.
A `fetch` that starts again keeps its ticket. For a raster it needs a new attempt, since pieces of the old round may still arrive. So it announces that, and goes on only if no other command is there and its old marker still is.

**Tests.** Those that name this ID in `tests/cluster/test_outputs.py` and `crates/job/src/output/beginning.rs`.

**The second fix.** At first a command put its marker into a store before it had pinned its input. That failed ten tests which change the input at a command's first write, and let a refused command disturb others ([F93](F93-a-refused-command-deleted-a-zarr.md)).
So in a store, a command that has yet to open its model now only notes which commands are writing there and what is published. At its claim it fails if either has changed, and otherwise puts its marker. Those ten tests are unchanged.

**What is open.** A tester then held up the marker itself, and the earlier command replaced the map of one that had come meanwhile. We made a command look once more after a slow marker, and undid that: it failed F45's test, in which the writer whose marker arrives second must win.
`test_and_one_whose_marker_was_slow` is expected to fail. Nor does a command notice a `.tif` that is written again with the same bytes in the same second.

**Cost.** In a store, a command exits with 1 if another writer marks or publishes there while it opens its model, even one that began earlier. That takes about six more requests. On a disk, in `fetch` and in Python, a command that is refused has had a marker at OUT for a moment, so a job that begins to publish there just then gives way, and in a store the refusal takes half a second longer. A command that is killed while it opens its model leaves an empty folder for a raster,
until the next writer. Every plain output of a command now carries the attribute `user.seamline.began`. A job that is submitted with `--detach` still takes its place at the submission ([F96](F96-a-submission-that-waited.md)).

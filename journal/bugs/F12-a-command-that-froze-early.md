# F12. A command that froze early replaced a later map

**How it showed.** A command was stopped while it solved, a second published to the same OUT, and the first woke, ended with 0 and replaced that map.

**Cause.** A writer showed itself to others only when it began to write, and a `.tif` only at its last step.

**Fix.** A command announces its rasters before it submits its job, and a signal withdraws that. A plain file must leave nothing even after `SIGKILL`, so it has no marker. But its nameless file is made at the claim, so the times at which two files were born give the order of their writers. Files with the same bytes do not stop each other. Where a file system tells no such time, a writer fails if OUT was replaced while it ran.

**Test.** `tests/cluster/test_outputs.py`, `tests/maps/test_overtaken_writers.py`. `test_no_hidden_folder_outlives_the_next_writer` now waits for a chunk and not for its folder, so that it still strikes during the writing.

**Cost.** A command that is killed while it solves leaves an empty folder for a raster, until the next writer. A `fetch` into the OUT of a running command is now the later writer, and that command fails.

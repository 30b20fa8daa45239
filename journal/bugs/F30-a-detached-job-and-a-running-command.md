# F30. A detached job stopped a later command

**How it showed.** A job that began to publish revoked every attempt at OUT, also that of a command which had begun after its submission. That command failed, and the older map stayed.
A job that repeated its last step also replaced a `.npy` that a command had published in between.

**Cause.** The job took its place among the writers when it began to publish, and not when it was submitted.

**Fix.** The submission notes the commands that are writing a raster at OUT, and an attempt's name says whether it is a command's. A job that finds any other command there gives way, before it revokes anything.
A command that comes after that look sees the job's attempt, and revokes it as usual.
For a plain file the submission notes the time by the file system's clock, and the job's file [carries it](F46-F48-F49-order-without-the-clock.md). So a later command replaces that file, and an earlier one does not.
The second case went with [S26](S26-a-commit-without-its-record.md).

**Tests.** Those that name this ID in `tests/cluster/test_outputs.py` and `test_owners.py`.

**Cost.** A job cannot tell a killed command from a slow one. So it also loses its raster to a later command that was killed, or that fails afterwards. It can still be fetched, and the next job publishes.

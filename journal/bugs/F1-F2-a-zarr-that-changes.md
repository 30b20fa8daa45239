# F1, F2. A Zarr input was not pinned

**How it showed.** A chunk that was deleted during a job was read as zeros, and one that was replaced by an older file, or on a web server, was mixed in. The job ended with 0 and up to a third of its labels wrong.

**Cause.** An array was pinned only by its newest time and its longest file, and a missing chunk passed without a check.

**Fix.** Each process lists the array when it opens it, and keeps each chunk's size and time, or ETag. The job's description has a digest of that list. Every read must match the list, and so must every absence.

**Test.** `tests/maps/test_changing_zarrs.py`.

**Cost.** A listing each time a process opens the array, a `HEAD` for each chunk on a web server, and 16 bytes of memory a chunk. Nodes with their own copies need the same times on them. A Zarr's `input_version` has changed, so `predict` does not resume what 0.2.0 began.

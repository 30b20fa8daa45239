# RC12. One node that could not read a large input refused it for all

**Who found it.** A tester of requests under faults.

**How it showed.** One node of four got EIO for a raster whose upload would not fit on the disks. The command exited with 3, though the other three ran the same job when it was posted over HTTP.

**The cause.** The first node that could not read the model decided for an upload, and the client knew no way back.

**The fix.** If such an upload is refused, the client asks up to eight nodes again, and submits the model in place through one that can open it. A dry run does the same. To look for a reader before every upload would have let one frozen node delay them all.

**Test.** `tests/cluster/test_partly_readable_inputs.py`.

**The cost.** Up to eight more checks before a refusal. A small graph, which is sent before its room is known, has no such second try.

# K38. A forked worker kept a killed program's state folder locked

**How it showed.** A Python program forked a worker during a job with `state=`, and was killed. The job could not be resumed while the worker lived: "another seamline process is using it".

**Cause.** The worker had a copy of the locked file. [K37's fix](K37-a-lock-that-a-child-kept.md) releases the lock explicitly, which a killed process cannot do.

**Fix.** A forked child closes its copy at once, by a handler of `pthread_atfork`.
A lock of `fcntl` would not be inherited. But it would be lost, unnoticed, as soon as the program closed that file for any other reason, as in copying the folder.

**Test.** `a_forked_child_has_no_copy_of_the_lock_and_its_parent_keeps_it` in `crates/node/src/disk.rs`.

**Cost.** Two `unsafe` calls.

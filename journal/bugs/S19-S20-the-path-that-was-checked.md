# S19, S20. The path that was checked was not the one that was used

**How it showed.** `private/merger/../../data/model` was accepted only if `private/merger` existed, though only `data` was a root (S19).
With the root `s3://B/results`, jobs made the objects `finance/%2e%2e/results/a.tif` and `results#old/b.tif` (S20).

**Cause.** Only the end of a resolved path was checked. A bucket's key was checked as a parsed URL, and used as it was written.

**Fix.** A node follows `..` only out of a folder that lies under a root or on the way to one, in the path itself and in every link on its way. The program resolves `..` in its own arguments before it sends them.
Whether a name such as `x.txt` is a folder is no longer looked up outside the roots. A key is compared with its root's prefix as text.

**Tests.** `test_no_answer_tells_what_exists_outside_the_roots` and `test_a_job_writes_no_object_outside_its_prefix` in `tests/cluster/test_access.py`, and the tests in `crates/io/src/access.rs`.

**Cost.** A direct request to the API must not climb through a folder outside the roots. A bucket's root is written as its keys are, without `%20`.

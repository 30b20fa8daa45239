# D5. One failed read passed for an empty disk

**Who found it.** A reviewer of the core's design.

**How it showed.** After a power cut, one EIO on a voter's log kept the cluster down, with the advice to recover it.

**The cause.** The log and the identity were read with `.ok()`, the identity twice, and never again. An error in the middle of the log passed for its end.

**The fix.** A member has a state `Unreadable`, which is looked at every second and named in the reason. The identity is read once. An error in it, or in the files beside it, ends the node with that error.

**The test.** `test_a_voters_log_that_gives_errors_is_named_and_read_again`.

**The cost.** A node does not start while its identity or its list of etcd's members gives errors. See also [Y2](Y2-an-error-in-a-file-of-hints.md).

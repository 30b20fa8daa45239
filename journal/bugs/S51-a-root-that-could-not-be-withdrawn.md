# S51. `cluster up` could not withdraw the last root of a kind

**How it showed.** A tester of the operator's tools restarted a local cluster with only `--allow-read`, as the page on security said to do. Jobs could still write under the former `--allow-write`.

**The cause.** `cluster up` remembers each flag that is not given, and nothing could give an empty list.

**The fix.** `--reset-roots` drops both remembered lists. Without it, a command that names one kind of root says which of the other kind still apply.
We did not let one kind replace both, since the guide also promises that flags are remembered, and scripts rely on that.

**The test.** `test_remembered_roots_can_be_withdrawn` in `tests/cluster/test_local.py`.

**The cost.** One more flag.

# X403. The fingerprint of a network raised on odd objects

**Found by** a tester who attacked the fix of [Q42](Q42-another-network-under-one-version.md).

**How it showed.** A dead weak proxy, a vast broadcast view or a lazy PyTorch layer ended `predict`.

**Cause.** The new walk let any value's exception out, and copied every array.

**Fix.** Such a value counts as unknown, and an array of over 256 MiB by its shape.

**Test.** `test_the_same_script_checks_one_window_in_a_new_process`.

**Cost.** None beyond that fix's.

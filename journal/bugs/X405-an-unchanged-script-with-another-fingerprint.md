# X405. An unchanged script got another fingerprint

**Found by** a tester who attacked the fix of [Q42](Q42-another-network-under-one-version.md).

**How it showed.** Another `--workers`, or an unrelated global `start`, made a resumption compare all windows.

**Cause.** All of a script's options counted, attributes' names were looked up among the globals, and the order of dicts, generated methods and addresses got in.

**Fix.** Only options that the code names count, and only globals that it loads. Dicts are sorted.

**Test.** `test_the_same_script_checks_one_window_in_a_new_process`.

**Cost.** None beyond that fix's.

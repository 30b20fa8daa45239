# S29, S30. A file that came while the leader waited

**How it showed.** A file was put at OUT by hand just after a job's commit. The leader recorded it as the user's, and their next job replaced it (S29).
A file that was put there just after the last check of owners was replaced at once (S30). The leader waits for etcd at that point, which can take hours.

**Cause.** The leader took whatever it found after its commit for its own, and trusted a look at OUT that it had made before it asked the cluster.

**Fix.** A stamp is recorded only for a file that has the [announced proof](S26-a-commit-without-its-record.md). And the last thing before the commit is a second look at OUT, which waits for nothing but the storage.
A file that comes after that look is the subject of [S33](S32-S33-after-the-last-look.md). Our own writers do not depend on that look, since they revoke each other.

**Test.** `test_a_file_that_is_put_there_while_the_leader_waits_is_kept` in `tests/cluster/test_owners.py`.

**Cost.** One more look at OUT.

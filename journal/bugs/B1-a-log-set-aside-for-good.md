# A recovery on a nearly full disk set a survivor's log aside for good

**Found by** a tester of disks.

**How it showed.** Two survivors had a confirmed job only in their logs of etcd, and 50 MiB free. The recovery succeeded, said that nothing was left to import, and the job never came back.

**Cause.** A log is read by running etcd on a copy of it. After 2 s of any error it was renamed to where nothing looked again.

**Fix.** `etcd::former_logs` tells damage from an error that may pass. The recovery [waits](Q21-a-survivor-that-could-not-be-read.md) for the second kind. Whatever is set aside is read again: every 10 s, or if it is damaged at each start. That includes what 0.4.0 has set aside. While a log may yet be read, the node deletes no former file, and does not count as having handed everything over.

**Test.** `test_a_recovery_waits_for_a_survivors_log_that_gives_errors`, and `test_a_log_that_the_operator_has_skipped_is_imported_once_it_can_be_read`.

**Cost.** A survivor needs room for a copy of its member's data, and up to 130 MB more, or the recovery waits.

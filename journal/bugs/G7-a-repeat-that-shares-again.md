# G7: a repeated submission shares its job again

**Found by** a tester of access and load.

**How it showed.** A job was submitted with `share`, and unshared. The same request, sent again, showed it to the colleague again.

**Cause.** A submission applied its names to whatever job its key found.

**Fix.** A job's sharing already remembers its withdrawals, for recoveries. A submission now adds only names that undo none of those, and makes its change from the very status that it has judged. It looks for its key before it checks the names, so a reader who has been revoked since does not spoil a repeat.

The report has a third case: a `share` that waits unanswered at a frozen node, on an open connection, takes effect after a later `unshare`. That request is still pending, so either order is a valid one, and we left it.

**Tests.** `test_a_repeated_submission_undoes_no_withdrawal`, `test_a_reader_who_has_been_revoked_spoils_no_repeat`.

**Cost.** One more question to the leader for a submission with `share`.

# Q33: a revoked token on a node that is cut off

**Found by** a reader of the promises, in the page on security.

**How it showed.** A node without a leader went on showing a revoked token the jobs that it knew.

**Cause.** Such a node cannot learn of a revocation, and cannot tell whether the others are dead or have a quorum. Only changes needed a table of users that the leader had lately confirmed.

**Fix.** So does every answer about jobs now, and every batch of a stream or a download (`Grant::check_may_see_jobs`). It waits through a change of leader. After that the answer is 503, with the reason why there is no leader, which the program reports as a pause. So a user still learns within 30 s why a job waits, which had been our reason not to fix this. What a node says of itself, its metrics included, is still shown, since alerts rest on it just then. The first operator's token cannot be revoked, and sees all.

**Tests.** `test_a_node_that_is_cut_off_shows_a_revoked_viewer_nothing`, `test_a_user_is_told_of_a_pause_without_a_quorum_and_follows_the_job_on`.

**Cost.** Without a leader, users get no status, not even of their own jobs. A node with streams asks the leader for the users every 5 s.

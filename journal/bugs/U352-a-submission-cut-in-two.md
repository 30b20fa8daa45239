# U352: a revocation cut a submission in two

**Found by** a fixer, while reading.

**How it showed.** A user was revoked while submitting with `share`. The request got 401, and its job ran, shared with nobody.

**Cause.** The node submitted the job and then shared it, and each step needed the token. The gate also answered any pending request of a revoked token with 401, even if the leader had made its change.

**Fix.** The submission carries the names, and the leader commits them with the job. Once a change has been sent to the leader, a revocation gives 503, which says that it may have taken effect.

**Test.** `test_a_revocation_cuts_no_submission_in_two`.

**Cost.** A new field in a stored submission.

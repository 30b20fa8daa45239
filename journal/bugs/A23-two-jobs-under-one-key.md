# A23. Of two jobs under one key, a merge dropped one

**How it showed.** The two sides of a recovery each confirmed a job under one key. When they met, one job was gone with its result. If both were the same job, the one from after the recovery won, though the other had more rounds or had been cancelled. Seeds 20270107205, 20270107266 and 20270107504 showed that after two recoveries, and are kept.

**The cause.** A job's id is the hash of its key, and a rival submission replaced the whole ledger.

**The fix.** A header has a fingerprint of its user, its model, its settings and its output. The leader reads a rival whole before it decides.

- If the fingerprints are equal, the longer wins, and takes over the other's cancel, failure and publication.
- Otherwise the one from after more recoveries keeps the id. The other goes on under an id that is derived from the old one, and its `model` says "was job ID before a recovery". The nodes give its results the new id, so they outlast the input.
  The same happens to a job whose rival has been forgotten ([A33](A33-a-forgotten-rival.md)).

No node's copy of a rival is replaced until the merge is committed.

**Tests.** `test_of_two_jobs_under_one_key_none_is_lost_when_the_sides_of_a_recovery_meet`, and `a_submission_from_after_a_recovery_keeps_its_key_unless_the_lost_one_is_the_same_and_further`.
The second takes the place of `a_submission_from_after_a_recovery_beats_any_rival_from_before`, which let a shorter submission of the same job take back rounds.

**The cost.** Eight bytes in each header and version. [A19](A19-two-sides-of-a-recovery.md) says what remains.

# A59. A log could be folded or replaced before its spare had a copy

**How it showed.** It was found by reading the fix of [A42](A42-a-stopped-job-that-is-not-archived.md). A job is cancelled at round 2, and the other side of a recovery brings round 4, with logs that are folded beyond round 2.
A replica that lacked rounds took the folded entry, which replaced its log. If it had not copied that log to the spare yet, as on a [full disk](A54-a-copy-that-did-not-ask-for-room.md), its copy of round 2 was gone.

**The cause.** A42 kept a node from folding such a log itself, but not from taking a folded one. And it did so only once the node knew of the spare, whose ledger may come after the view and the longer ledger.

**The fix.** A node takes no folded entry in place of a log that a spare may need. In a cluster that has been recovered, any log counts as such from the start of a session with a leader until that leader says that the node knows every job.

**The test.** `no_folded_log_takes_the_place_of_one_that_a_spare_may_need`, a unit test, has a spare that is known, one that may be on its way, and none. The loss of all three copies was not staged.

**The cost.** In a cluster that has been recovered, folding and the removal of surplus logs wait for about one more message after each change of leader. A node without room for the spare's copy does not catch up with a folded log of that job.

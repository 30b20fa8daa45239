# A15. A suspended machine acted on stale reports

**How it showed.** A voter heard that all logs were alike, was suspended, and later started beside an old disk. The two denied a job.

**The cause.** The age of the reports was measured by a clock that stands still in a suspended machine.

**The fix.** Each greeting carries a number that is drawn when its node starts. A round decides nothing if any node's number or member changed during it.

**Test.** `test_a_voter_that_was_paused_starts_on_no_stale_reports`.

**The cost.** One more round of greetings, a quarter of a second, in a cold start.

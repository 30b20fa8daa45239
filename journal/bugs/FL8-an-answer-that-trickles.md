# FL8. One answer that trickled held up a whole job

**Who found it.** A review of the design suspected it, and a tester of fleets showed it.

**How it showed.** One chunk of 1.3 MB came at 1 kB/s. A job of 6 s stood at 98% for the 90 s that it was watched, beside seven idle nodes.

**The cause.** Only the wait for an answer's head was hedged. Each frame of a body counted as a sign of life, so no timeout came either.

**The fix.** A long body's pace is judged every two seconds. If it is under a tenth of the median of the site's last bodies, its rest is asked for again. The first answer is read until the second begins, and the second is taken only if it is of the same version.

- We did not simply cut a slow connection and let `object_store` resume it. On a link that is thin for everybody, that would give up transfers without anybody doing better.
- Hedges are paid for with answers, and a job's last read earns none. So ten seconds without any answer now earn one too. That also covers a short body, which comes together with its head.

**The tests.** `test_the_rest_of_an_answer_that_trickles_is_asked_for_again` in `tests/maps/test_long_requests.py`, for whole files and for ranges. A unit test in `crates/store/src/place/trickles.rs` replaces the file between the two answers.

**What is left.** A long body without an ETag is not hedged. The other half of the tester's find, a node whose whole link is thin, is the scheduler's business.

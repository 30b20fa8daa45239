# K25. The room of a forgotten job comes back late (open)

**How it showed.** [K15's test](K15-marks-of-forgotten-jobs.md) failed once in `make test`, on a machine that was quick enough to submit, cancel and forget a job every 20 ms. A submission was refused for want of room, though all that came before it had been forgotten.

**The cause,** by reading. The leader counts the records anew before it refuses a job. But marks are packed only once a heartbeat (`leader/review.rs`), so the loose marks of one heartbeat, of 2 KiB each, add up.

**What a fix needs.** Before it refuses a job for room, the leader should pack the marks that are due, and wait until the loose ones are deleted. That has not been tried.

**The tests.** K15's test is kept as it was, as `test_jobs_that_are_forgotten_give_their_room_back_at_once`, and may fail. A copy that waits for the room guards K15's fix, without which the room never came back. Somebody else has checked that copy: before K15's fix it stands still after 84 of its 400 jobs.
They also found that the third user gets no jobs, so the room that both tests use is only what the first two happen to leave.

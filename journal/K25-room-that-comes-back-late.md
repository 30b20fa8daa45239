# K25. The room of a forgotten job comes back late (open)

**How it showed.** [K15's test](K15-marks-of-forgotten-jobs.md) failed once in `make test`, on a machine that was quick enough to submit, cancel and forget a job every 20 ms. A submission was refused for want of room, though all that came before it had been forgotten.

**The cause,** by reading. A submission adds to the leader's count at once. But marks are packed, and the records counted anew, only once a heartbeat (`leader/review.rs`). So the jobs of one heartbeat add up, whether or not they have been forgotten.

**What a fix needs.** Before it refuses a job for room, the leader should count again, and wait for any marks that are due to be packed. That has not been tried.

**The tests.** K15's test is kept as it was, as `test_jobs_that_are_forgotten_give_their_room_back_at_once`, and may fail. A copy that waits for the room guards K15's fix, without which the room never came back. Nobody else has checked that copy yet.

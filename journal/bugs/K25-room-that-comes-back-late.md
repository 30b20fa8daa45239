# K25. The room of a forgotten job came back late

**How it showed.** [K15's test](K15-marks-of-forgotten-jobs.md) failed once in `make test`, on a machine that was quick enough to submit, cancel and forget a job every 20 ms. A submission was refused for want of room, though all that came before it had been forgotten.

**The cause.** A loose mark counted for 2 KiB until it was packed and deleted, and marks were packed only once a heartbeat. While a page was being replaced, both pages counted.
A slow machine could show it too: up to 31 marks stay loose for any length of time, and took 62 KiB of the room.

**The fix.** Up to 128 loose marks count as if they were packed, and a mark that is being packed counts once. The leader packs as soon as a commit brings enough marks. Further loose marks count in full, so the budget stays true if packing falls behind.

**The tests.** `a_forgotten_job_leaves_room_for_the_next_before_its_mark_is_packed`, in the simulator, and `test_budget.py::test_jobs_that_are_forgotten_give_all_their_room_back_at_once`.
The second takes the place of K15's two tests, which used whatever room two users happened to leave. It fills the cluster until the smallest job is refused, frees the room of 75 loose marks, and allows no refusal in the same 400 jobs.

**The cost.** Loose marks may take 256 KiB beyond what is counted. That is within the eighth of the room that no new job gets.

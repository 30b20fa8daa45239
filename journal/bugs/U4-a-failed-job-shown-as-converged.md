# U4. The page showed a failed job as `converged`

**Found by** a tester of clients.

**How it showed.** A detached job could not publish, and the page gave its solver's ending as its state.

**The cause.** The page took `done.status` whenever there was one, which is as soon as the answer is saved.

**The fix.** Only a job whose state is `done` goes by its ending.

**Test.** `test_the_page_shows_the_state_of_a_job_that_has_its_answer_and_is_not_done`.

**Cost.** None.

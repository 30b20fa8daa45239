# H70, H71. Forgetting a job twice

**How they showed.** The API promised that a repeated `DELETE` of a job gets 404. An operator's got 200, and the document had been changed to say so (H70).
And if the answer to a user's `seamline forget` was lost, the program asked again, got that 404, and exited with 2 although it had forgotten the job (H71).

**The cause.** The leader says yes to a forget of a job that it has a mark of, because a node repeats its question when the leader changes. A user's 404 came from the look at the job's owner, which an operator was spared.
The program took every 404 for a job that was not there to begin with.

**The fix.** A node looks at the job for an operator too. The program takes a 404 for success if an earlier attempt of its own went unanswered.

**The tests.** `test_an_operators_repeated_forget_gets_404` and `test_forget_succeeds_though_its_first_answer_is_lost` in `tests/cluster/test_commands.py`. In a record, `a_forgotten_job_stays_forgotten` shows H70.

**The cost.** An operator's forget, and that of a job whose lifetime is over, take one more question to the leader. If an attempt fails and the whole id that was given never was a job's, the program says that it has forgotten it.

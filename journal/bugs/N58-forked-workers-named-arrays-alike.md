# N58. A forked worker was given the saved result of another array

**How it showed.** A tester of the clients had two forked workers, one after the other, label different arrays with the same `state=`. The second was not refused, and returned the first's labels.

**The cause.** An array's name is all that a job knows of its version. The name came from Rust's `RandomState`, whose keys a forked process inherits, so both workers drew the same one.

**The fix.** The name has 128 bits from the operating system, or is [a digest of the array](N56-repeating-a-call-with-arrays.md). Keys, nonces and the names of attempts came from the operating system already. Temporary files are created exclusively, so a repeated name does them no harm.

**The test.** `test_a_forked_worker_is_not_given_the_saved_job_of_another_array` in `tests/python/test_calls.py`.

**The cost.** None.

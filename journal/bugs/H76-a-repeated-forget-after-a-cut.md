# H76. A repeated forget got 200 from a node that had been cut off

**How it showed.** In [the check of the promises](../the-promise-checks.md), a job was forgotten while two nodes were cut off. An operator repeated that at one of them, a second before the cut ended, and got 200 where the API promises 404. The job stayed forgotten.

**The cause.** A node finds out a repeat by [a look at the job](H70-H71-forgetting-twice.md), and accepts an unconfirmed status for that. This node still had the job. It passed the request on, and the leader says yes to a forget of a job that it has a mark of.

**The fix.** `Service::forget` answers 503 unless its look is confirmed, for users as for operators.

**The test.** `test_a_node_that_is_cut_off_does_not_pass_on_a_repeated_forget` in `tests/cluster/test_waiting.py`. It shows the cause, since the 200 needs the cut to end at the right moment.

**The cost.** A forget that arrives in the last moment of a partition has to be repeated, which the program does by itself.

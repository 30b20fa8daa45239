# H62. Each new leader waited 20 s again before it said why an output stood still

**How it showed.** An output hung for all nodes, and its job gave that reason. After the leader's death it gave none for over 20 s. With a change of leader every 20 s it would never have given one.

**The cause.** Only the leader's own memory knows when an output last got further.

**The fix.** If a job ended under an earlier leader, and over 20 s ago, its output gives its reason after 3 s without progress.

**The test.** `test_hangs.py::test_a_new_leader_goes_on_saying_why_an_output_stands_still`.

**The cost.** After a change of leader, a healthy output shows a reason during any step that takes over 3 s.

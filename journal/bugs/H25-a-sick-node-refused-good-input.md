# H25. A sick node refused a good submission

**How it showed.** On a machine that killed every process that read the input, a submission got 400, which means that it would be wrong anywhere. A node that could start no process at all answered 422.

**The cause.** [H10's fix](H10-one-sick-machine.md) asked other machines only about jobs that had been admitted.

**The fix.** A node whose children die of a submission has another node check or sample it, and goes on with that answer. If none answers, or if it can start no child, it says 503, and the client tries the others.
The answer is 400 only if the input kills on both nodes, or if the cluster has only one.

**The tests.** `test_poison.py::test_a_node_whose_machine_kills_its_processes_refuses_no_good_submission` and `test_hangs.py::test_a_node_that_can_start_no_child_sends_a_submission_elsewhere`.

**The cost.** A poisonous submission kills children on two nodes. Nodes have a new route for each other.

# H68. No node would take over an output while its input gave errors

**How it showed.** A job was to replace an old map. The map's folder hung for the leader alone, and the job's input gave errors. The job stayed `publishing` for ever.

**The cause.** [H61's fix](H61-a-link-that-gave-errors.md) lets only a job's own publisher replace a file while the input gives errors. The probe by which another node [offers to take over](H13-an-output-that-hangs-for-the-leader.md) went by the rule for commands, so every node said no.

**The fix.** The probe tries the output alone.

**The test.** `test_hangs.py::test_another_node_publishes_for_a_leader_whose_output_hangs_although_the_input_gives_errors`. **The cost** is none.

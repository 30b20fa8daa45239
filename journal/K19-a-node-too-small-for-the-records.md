# K19. A node that is too small for the records that are there already

**How it shows.** Three nodes of 4 GiB had 100 jobs with descriptions of 950 KB. One came back with `--memory 128MiB`, and took 215 MiB.

**The cause.** Records are admitted for the smallest node of that moment, and every node mirrors them all.

**Why it is open.** Such a node would have to be turned away, both by the leader and before it reads its own disk. It may hold the only copy of a result, or a vote that a cold start waits for, so that could cost more than the memory does. It has not been tried.

**The test.** `test_budget.py::test_a_node_that_is_too_small_for_the_records_keeps_to_its_memory`, which is expected to fail.

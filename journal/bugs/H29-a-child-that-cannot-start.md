# H29. A node waited for ever for its child to start

**How it showed.** The storage that held the program hung for one node, as a shared Python environment can. The job waited for that node for ever.

**The cause.** Only calls to a child were watched, and not its start.

**The fix.** A start gets 10 s. After that, and until it has returned, the node says that it can start no process, and loses its work to the others.

**The test.** `test_hangs.py::test_a_job_finishes_although_one_nodes_program_hangs_when_it_starts_a_child`. **The cost** is none.

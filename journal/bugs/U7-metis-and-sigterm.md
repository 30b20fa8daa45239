# U7. `SIGTERM` was a segmentation fault while a graph was cut

**Found by** a tester of clients.

**How it showed.** A Python program with its own handler died. After any such call, its handler worked only once.

**The cause.** METIS's public functions catch the signal for the whole process, jump out of the handler, and put the old one back with System V's `signal`.

**The fix.** We take the five steps of that function ourselves, without the handlers. They are METIS's inner functions, so a new version of it must be checked against `bisection.rs`. A compiler flag that renames `signal` would reach every other C library too. The lock around METIS now names its process, so a forked child does not wait for it.

**Test.** `test_the_callers_handler_of_sigterm_works_while_a_graph_is_cut_and_afterwards`.

**Cost.** If METIS runs out of memory the process aborts, as it does for any other allocation.

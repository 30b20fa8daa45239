# AC1. A fetch waited for an input that had left the roots

**Found by** a tester who attacked the fixes of the cluster. The fix of OP8 had caused it.

**How it showed.** The operator closed the root of a finished job's scores. A user's `fetch --confidence` then waited for good, where 0.6.0 exits with 1 and the reason.

**Cause.** The new check of the right to read turned "this node cannot read it" into "try again later". The client already asks the other nodes after the first answer, and waits after the second.

**Fix.** The error is passed on as it is. It costs nothing.

**What is left.** The check looks at all of a job's files, so the guide is refused too, though its own file is readable. `test_a_user_gets_a_final_refusal_for_an_input_outside_the_roots_and_keeps_the_guide` is expected to fail for that alone: its mark demands the exit code 1.

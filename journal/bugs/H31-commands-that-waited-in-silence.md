# H31. Most commands could wait in silence

**How it showed.** With the cluster's folder or the token on a disk that hung, `status`, `watch`, `cluster up` and twenty others said nothing for ever. So did `label`, if its job was cancelled while the disk of its output hung.

**The cause.** [H5's reminder](H5-input-or-output-that-hangs.md) had been given only to some steps of the commands that read a model.

**The fix.** Every command says after 25 s what it waits for, and a new command does not compile until it has said what that can be. The silence of one step counts towards the next.
That includes validation, clearing up, and a node's start. `cluster up` names what the nodes lack after 20 s. Any request, also from Python, says after 22 s that its node is still working on it.

**The tests.** `test_every_command_says_what_it_waits_for_while_its_files_hang` and `test_a_command_says_why_while_it_clears_up_after_a_job_that_was_cancelled` in `test_hangs.py`.

**The cost.** A slow command may print one more line on standard error.

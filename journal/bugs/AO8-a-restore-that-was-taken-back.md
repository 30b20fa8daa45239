# AO8. After a restore had been taken back, a script's first step was refused

**Who found it.** A tester of the fixes for repeats. [That work](../a-log-remembers-its-answers.md) had caused it, and no release has it.

**How it showed.** A script labelled a map and corrected it. Somebody restored version 1 to compare, and version 2 to return. The first step was then refused because "an earlier map has been put back", though OUT showed the later one. The advice in the refusal would have replaced the corrections.

**The cause.** A restore commits its version's answer and step again, so the log had A, B, A, B. The step was placed at its last commit, and B came before that.

**The fix.** A step's place in the log is that of its first commit of the answer.

**Test.** `test_a_script_can_be_repeated_after_a_restore_has_been_taken_back` in `tests/cluster/test_repeated_steps.py`.

**The cost.** None.

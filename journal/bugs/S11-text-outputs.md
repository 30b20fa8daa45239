# S11. A text output was allocated before admission

**How it showed.** Checking the marginals of 100 million variables with the output `a.MAR` took a node of 256 MiB past 2 GB.

**The cause.** Claiming the file allocated a row for each variable.

**The fix.** The numbers of a `.MAR`, `.MAP` or `.MPE` are reserved first, for as long as the file is held.

**The test.** `test_budget.py::test_a_text_output_that_cannot_be_held_is_refused`.

**The cost.** A text whose numbers take more than a quarter of `--memory` is refused with exit code 3. `.npy` has no such limit.

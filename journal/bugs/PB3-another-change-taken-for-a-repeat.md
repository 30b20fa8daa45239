# PB3. An update with another `--changed` was taken for a repeat

**Who found it.** A tester of outputs and updates.

**How it showed.** Two places of one file were edited, and updated one after the other under one `--state`. The second command exited with 0, gave the first report, and left 4,399 labels stale.

**The cause.** A repeat was inferred from the versions of the files, which were the same. What had been named was only in the plan, and the earlier plan took the place of the new one.

**The fix.** An update records a hash of what was named, with the focus of its model. A repeat must name the same, and is then submitted like any command. The inference and the digest that the proof kept for it are deleted.

**Test.** `test_an_update_of_another_place_is_no_repeat` in `tests/cluster/test_repeated_steps.py`.

**The cost.** An update with `--changed` that an earlier release has run cannot be repeated, and is refused with OUT as it was. So is one whose inputs were written again, as any other job is.

# H67. A finished job's output waited for its input

**How it showed.** The storage of a job's input hung once its last round was saved. The job stayed `publishing` for ever, and blamed the storage of its output. A `fetch` on a machine where the input hung never ended either.

**The cause.** No output may replace an input, so every writer first resolves the links in the input's names. It waited for that without a limit, though labels need no input.

**The fix.** That look has a thread of its own. If one call is silent for 5 s, the input counts as one that [gives errors](H61-a-link-that-gave-errors.md), and is compared by its name alone.
That is enough for a job's own output, which was checked at its submission, and for a new name. A command that would replace a file waits 20 s, and then refuses and says why.
We did not let it replace that file, since the input may be a link to it, and an input cannot be made again.

**The tests.** Those that name this ID in `tests/cluster/test_hangs.py`.

**The cost.** While the input hangs, an output comes 5 s later, or 10 s if it replaces a `.vrt`, and leaves a thread behind. `fetch` then needs a new name, or the old map removed.

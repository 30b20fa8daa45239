# H61. An output replaced its input through a link that gave errors

**How it showed.** A model's `scores.npy` was a link to the file that was named as the output. While that link could not be resolved, for EIO, `label` replaced the scores by their labels, and succeeded.
[H51's attack](H51-more-errors-taken-for-absence.md) had missed it, since its faults did not reach the calls that the C library makes inside `realpath`.

**The cause.** `real_name` took any error for absence, and went on with the name as it was spelt. The records of owners use those names too.

**The fix.** It passes on faults of the storage, as do the search for a graph's linked chunks, the renaming of a file through a link, and `export`'s look for an earlier model.
While an input cannot be resolved, a command refuses to replace any file, but still writes a new one. A job that publishes its own output was checked when it was submitted, and then goes by the input's name.

**The tests.** Those that name this ID in `tests/cluster/test_hangs.py`. The three further places were found by reading, and have none.

**The cost.** While the input's storage gives errors, `fetch` needs a new name for its output.

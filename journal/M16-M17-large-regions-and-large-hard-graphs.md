# M16, M17. Large robust regions, and large graphs with hard constraints (open)

**M16** is what [M10](M10-large-robust-regions.md) leaves. A robust region of three or more variables, with a cap above its cost and more than 4,096 entries, is summed over its common label. Its marginals are inexact even on a tree. The bound is true, and the job warns. An exact form needs to count each label's members, which no kernel does.

**M17** is what [M7 and M11](M7-M11-hard-constraints-across-districts.md) leave. A graph that is too large to search as a whole, or that is labeled with `--tighten`, is searched a district at a time. Labeling may then fail as `no_labeling` although there is one, and marginals may be written, with a warning, although there is none. No method is complete here, since the question is NP-hard.

Both have a test in `test_graph_truth.py` that is expected to fail.

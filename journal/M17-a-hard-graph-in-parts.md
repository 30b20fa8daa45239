# M17. A large graph with hard constraints (open)

M17 is what [M7 and M11](M7-M11-hard-constraints-across-districts.md) leave. A graph that is too large to search as a whole, or that is labeled with `--tighten`, is searched a district at a time. Labeling may then fail as `no_labeling` although there is one, and marginals may be written, with a warning, although there is none.

# M4. The marginals of a small robust region were not exact

**How it showed.** One robust region over 4 variables of 3 labels gave beliefs that were off by 0.05. The property test `marginals_are_exact_where_no_bucket_is_split` found such a graph in about one run of twenty.

**The cause.** A region that is not written out costs no entries and splits no bucket, so the planner took the inexact plan for the cheaper one.

**The fix.** A plan's cost counts such regions first.

**The tests.** `test_graph_truth.py`: one small robust region. The property test is unchanged.

**The cost.** Small robust regions are written out more often, within the same budget of entries.

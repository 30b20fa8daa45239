# N10. A legend gave classes each other's names

**How it showed.** Weights for water, forest and urban were used with the legend (built, water, forest), and the water was called "built".

**The cause.** If any class was unmatched, all were taken by their order.

**The fix.** Such a legend is refused if a class that is matched has moved. Reordering alone works as before, and so does renaming.

**The test.** `test_learning.py::test_a_legend_never_gives_a_class_the_name_of_another`.

**The cost.** None.

# S10. The survey of a wide scene took any memory

**How it showed.** Two empty arrays of 300 bytes took `learn --memory 128MiB` to 883 MiB.

**The cause.** Annotations were read in strips of the scene's whole width, and the place of every annotated window was kept.

**The fix.** Strips are read in parts. Beyond 131,072 annotated windows, those that are picked are found by a second pass. The windows are the same, so no bit changes. `evaluate` reserves its strips.

**The test.** `test_hostile_input.py::test_the_survey_of_a_wide_scene_keeps_to_the_memory`, and `test_budget.py::test_the_survey_of_a_wide_scene_fills_no_node`.

**The cost.** With more than about 300 million annotated pixels, the annotations are read twice at submission.

# H14. One root that hung kept jobs from reading under the others

**How it showed.** While the folder for outputs hung, a node could not open a model on another disk, and said that the input did not answer.

**The cause.** To check a path, the fence resolved the roots in turn, and those for writing first.

**The fix.** A root with which the resolved path already begins is accepted as it is. The others are resolved only if there is none, as for a root that is named through a link.

**The test.** `test_hangs.py::test_a_root_that_hangs_keeps_no_job_from_reading_under_another`. **The cost** is none.

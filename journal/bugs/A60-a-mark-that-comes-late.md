# A60. A job that had been displaced stayed, though it had been forgotten

**How it showed.** A job is forgotten, a recovery loses that, and its key goes to other work. One old disk then brings the job back, and it is [displaced](A23-two-jobs-under-one-key.md). Another brings its mark. The job stayed under its new id.

**The cause.** The mark is under the old id, and the leader looked no further.

**The fix.** When the leader decides between a mark and a rival, it also forgets the displaced job of the same submission. A node with such a mark counts as having something that the leader lacks.

**The test.** `a_job_that_was_displaced_is_forgotten_when_its_mark_comes_late` in the simulator, with the other work forgotten too or not.

**Its limit.** It missed the case in which both marks are in pages. That is [A61](A61-a-late-mark-in-a-page.md).

**The cost.** None.

# A61. A displaced job stayed if its mark came in a page

**How it showed.** As in [A60](A60-a-mark-that-comes-late.md), one old disk brings back a forgotten job, which is displaced, and another brings its mark. Here that mark is packed in a page, and so is the mark of the other work under the id. The job stayed under its new id.

**The cause.** The leader looked at a mark in a new page only if it had a ledger of its own under that id.

**The fix.** In a cluster that has been recovered, the leader forgets the displaced job of every mark in a page.

**The test.** `a_job_that_was_displaced_is_forgotten_when_its_mark_comes_in_a_page` in the simulator.

**The cost.** In such a cluster a new leader computes one more hash for each mark.

# K23. A page of marks forgot another job under the same key

**How it showed.** By reading, where the fix of [K15](K15-marks-of-forgotten-jobs.md) met that for two jobs under one key. The two sides of a recovery each confirm a different job under one key, and one side forgets its own.
A loose mark tells the two apart, and the other job goes on under a new id. Once the mark was in a page, that job was forgotten too.

**The cause.** A page kept only ids.

**The fix.** It keeps each mark's nonce and fingerprint too, and the leader settles a rivalry with a packed mark as with a loose one. It sends no page while a merge is under way, since a node may have the only copy of a rival.

**The test.** `test_recoveries.py::test_a_page_of_marks_forgets_no_other_job_that_had_the_same_key`.

**The cost.** A packed mark has 24 bytes in place of 8.

# K35. A mirror made a mark for a job that nobody had forgotten

**How it showed.** `test_a_page_of_marks_forgets_no_other_job_that_had_the_same_key` failed once, on a fast and quiet machine. The test was right: a finished job was lost for good.
The two sides of a recovery each had another job under one key, and one side had forgotten its own and packed the mark into a page. When the sides met, both jobs were gone.

**The cause.** The fix of [K23](K23-a-page-and-a-rival.md) taught the leader which submission a packed mark stands for, but not the nodes. The leader sent the living job to a node that had the page.
That node saw the id in its page, and made a loose mark of what it had been sent, with the living job's nonce. It offered this mark to the leader, who took it for the word that this very submission was forgotten.

On a busy machine the false mark was made in 8 of 12 runs, but the job was lost in only 2 of 28. Mostly the page had replaced the loose mark before the nodes with the job joined, so their copies were rivals again.
With the fix, 12 runs made no false mark, and none of 72 lost the job.

A loose mark had a like fault. If it was sent a rival's header, it took over the rival's fingerprint, and then counted as the mark of the same work.

**The fix.** A mirror takes a packed job's mark from the page, whatever ledger it has or is sent. A mark takes nothing from a rival.

**The test.** `no_mirror_makes_a_mark_for_the_rival_of_a_forgotten_job`, in `crates/protocol`, which needs no luck.

**The cost.** None.

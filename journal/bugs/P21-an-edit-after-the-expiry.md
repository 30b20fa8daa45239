# P21: Whatever lay in an expired version's folder was deleted

**Who found it.** A tester of publishing, by reading the code.

**How it showed.** A kept map that was still open in an editor, and was saved after its expiry, was deleted by the next run. So was an edit of a version whose deletion a kill had put off.

**The cause.** The log recorded only the verdict, and the next four runs carried it out without a look.

**The fix.** [The record lists the files, and each deletion first compares them](../when-a-version-expires.md).

**Tests.** `test_a_version_that_is_edited_after_its_expiry_stays_whole`, `test_a_map_that_is_saved_where_a_version_was_kept_stays` and `test_the_next_run_finishes_a_deletion_that_broke_off`.

**The cost.** On a disk, a version is hashed once more before it is deleted.

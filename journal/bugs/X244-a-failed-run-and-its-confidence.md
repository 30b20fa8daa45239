# X244: A failed run deleted the kept map's confidence

**Who found it.** A tester of the fixes. The undoing of a failed run's confidence had caused the loss.

**How it showed.** A third run got an error at its map's commit. The second run's confidence came back, but the first one's was deleted, though its map was kept.

**The cause.** The undo was an ordinary restore, which [lets versions expire](../when-a-version-expires.md).

**The fix.** Its install never counts as completed.

**A second case.** If the confidence's own install failed after its commit, it stayed beside the old map. That was the fourth bug here, so [the design was reopened](../undoing-a-companion.md).

**Tests.** `test_a_failed_run_keeps_the_confidence_of_the_kept_map` and `test_a_run_that_fails_in_its_confidence_leaves_the_old_one`.

**The cost.** Each failed run keeps two more versions of the confidence, until two runs have succeeded.

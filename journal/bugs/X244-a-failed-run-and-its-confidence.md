# X244: A failed run deleted the kept map's confidence

**Who found it.** A tester of the fixes. The undoing of a failed run's confidence had caused the loss.

**How it showed.** A third run got an error at its map's commit. The second run's confidence came back, but the first one's was deleted, though its map was kept.

**The cause.** The undo was an ordinary restore, which [lets versions expire](../when-a-version-expires.md).

**The fix.** Its install never counts as completed.

**A second case.** If the confidence's own install failed after its commit, it stayed beside the old map. That was the fourth bug here, so [the design was reopened](../undoing-a-companion.md).

**Since then** [one commit](../one-commit-for-all-outputs.md) has replaced the undo, and a failed run keeps no further version.

**Test.** `test_a_run_that_is_refused_one_record_publishes_both_or_neither_and_costs_no_version`.

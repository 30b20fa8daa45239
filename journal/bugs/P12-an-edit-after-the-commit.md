# An edit after a killed writer's commit lost its pieces

**Who found it.** A tester of publishing.

**How it showed.** An index that was corrected between a commit and its install was set aside, but its pieces were deleted. `--restore` then published an index of nothing.

**The cause.** The installer reported what the commit had seen at OUT, and not what it had kept.

**The fix.** It reports the kept copies if their tags differ and any installer has met something unrecorded. Indexes that were set aside are searched like other copies before pieces expire. A restore refuses an index whose pieces are gone, and a Zarr that has fewer files than when it was kept.

**Tests.** `test_an_index_that_is_edited_after_its_successors_commit_keeps_its_pieces`, `test_an_index_whose_pieces_have_expired_is_not_brought_back` and `test_a_version_that_has_lost_a_chunk_is_not_brought_back`.

**The cost.** Up to two more listings.

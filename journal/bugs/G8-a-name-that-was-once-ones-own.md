# A name that was once a user's gave a right to another's map

**Who found it.** A tester of guards and limits.

**How it showed.** Alice's job replaced Bob's map, which he had renamed to a name that she had once used.

**The cause.** Any file at that name was taken for her own, edited.

**The fix.** A version records a mark that outlasts edits: a raster's digest in its provenance, and for other files the inode with its time of birth. A user's job replaces only what has the mark or the very bytes of one of that user's recent versions. An array that is written over in place still counts as an edit, and is kept.

**Tests.** `test_a_name_that_was_once_ones_own_gives_no_right_to_anothers_file`.

**The cost.** A user's job is refused an edit that has lost its mark, or that never had one because an earlier release published it.

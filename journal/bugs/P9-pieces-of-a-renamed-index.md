# The pieces of a renamed index were listed for removal

**Who found it.** A tester of publishing.

**How it showed.** `versions` showed the pieces of `2026.vrt` as "only pieces", which the manual says to remove.

**The cause.** The listing asked only the log. The search for copies of an index served only expiry.

**The fix.** Both use one search, which also reads the output's own kept indexes. If any of them may not be read, no pieces are listed.

**Tests.** `test_pieces_are_listed_for_removal_only_once_no_index_shows_them`.

**The cost.** `versions` lists OUT's folder if some pieces belong to no version.

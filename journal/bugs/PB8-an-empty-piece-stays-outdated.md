# PB8. A map with an empty piece stayed outdated for good

**Who found it.** A tester of outputs and updates.

**How it showed.** After whole logits had been replaced by floats, which rightly solves all tiles again, every later update did so too.

**The cause.** A map is outdated if any leaf of its proof has another fingerprint of the units. An update writes only the leaves of tiles that wake, and those of a piece without data never do.

**The fix.** A leaf or a node without data has no say, since its terms are 0 in any units. This also heals the maps that are stuck already.

**Test.** `test_a_map_with_an_empty_piece_is_solved_again_only_once_after_a_change_of_type`.

**The cost.** None.

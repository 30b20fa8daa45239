# X245. An earlier map under weights could not be updated

**Found by** a tester of the fixes.

**How it showed.** An earlier release had labeled named bands under weights without a legend. `--update` said that the map "was made with other classes, or another legend".

**Cause.** The fix of [L203](L203-learning-drops-the-names-of-the-bands.md) made a legend of the bands' names, and the earlier map had none.

**Fix.** That of [X243](X243-bands-misnamed-learned-classes.md): such a map has no legend, as before.

**Test.** `test_an_earlier_map_under_weights_can_be_updated_and_is_solved_again_once`, on a stored map.

**Cost.** A map that got those names from a build between the two fixes must be labeled afresh, since they may be false.

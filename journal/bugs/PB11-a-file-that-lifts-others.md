# PB11. A named file missed the files that it lifted

**Who found it.** A tester of outputs and updates.

**How it showed.** Under `--like`, a new file on the base's grid put all files of that grid on top of a coarser flight far away. `--changed new.tif` left that flight in the map, under a false bound.

**The cause.** The update took the user's word that only one file had changed, which was true, to mean that only its pixels had.

**The fix.** The reader's [placement](PB1-an-origin-that-moves.md) has a stamp for how each layer gets onto the map: its place in the stack and its lattice. One function makes that stamp for the placement and for the files' versions, so an update rests on no particular order of overlaps.

**Test.** `test_naming_the_only_new_file_of_a_resampled_mosaic_is_enough`.

**The cost.** A named update reads all of a layer whose place in the stack or whose first pixel has changed. Any update reads along the rim of a layer that has grown.

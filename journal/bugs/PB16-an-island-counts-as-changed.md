# PB16. An island of one class counted as changed

**Who found it.** A tester of outputs and updates.

**How it showed.** A tile whose only data was a square of one class was among `changed_tiles` whenever it was read, and was solved again.

**The cause.** A tile without seams and without energy left the record of a tile without data, and so no hash of its input.

**The fix.** It keeps its hash if it has any data.

**Test.** `test_an_island_of_one_class_has_changed_only_if_it_has`.

**The cost.** Such a tile, or an empty one that is not known to be, asks for its planes once more. They are usually still kept.

# OP5. A result of 0.5.0 got the marks of 0.6.0

**Who found it.** A tester of the operator's tools.

**How it showed.** 0.5.0 merged small patches against a `never_beside`, and 0.6.0 fetched that result. Its first update kept all 320 forbidden contacts.

**The cause.** A proof has marks that say how its map was solved. The program that wrote the map set them, whichever engine had solved it. And somebody had to remember to add a mark whenever the same files gave another model.

**The fix.** A job's report names its engine, and the proof records that if the writer has the same. The first update under any other engine reads every tile, and solves those whose hashes differ. Since no hash covers merging or the measures, it merges all patches again and paints all measures. A series needs nothing of this: its update works out every term anew.

**Test.** `test_the_first_update_of_a_result_of_another_engine_keeps_none_of_its_merging`, and `test_another_engine_reads_every_tile_once`.

**The cost.** After every upgrade, a map's first update reads the whole input, also under `--changed`. With `--min-area` it solves all of it.

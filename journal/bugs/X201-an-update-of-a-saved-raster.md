# X201: An update of a saved raster kept labels where there was no data

**Who found it.** A tester of the fixes. No fix had caused it.

**How it showed.** Python saved a map as a raster. Then a whole tile lost its data, and `--update` left that tile its labels.

**The cause.** `save` wrote the index of a proof, and no sections. A tile without a proof passed for one without data.

**The fix.** `save` writes no index, and an index without sections is no proof.

**Test.** `test_a_saved_map_has_no_proof_to_be_updated_from`.

**The cost.** Such a map must be labeled afresh once.

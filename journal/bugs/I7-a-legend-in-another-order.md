# In seven forms, a legend in another order than the bands was taken

**Found by.** A tester of inputs.

**How it showed.** The map's classes had each other's names. The bands were named in our own Zarr of marginals, in a reopened store, in a variable each, along a renamed dimension, as one string, by a coordinate of codes, or only in a mosaic's second file.

**Cause.** Each door had its own rule for names, and whatever was not certain enough to name a map's classes was thrown away.

**Fix.** One rule reads names for every array. Names that are partial or uncertain are kept in `Doubts::other_names`, and a legend must not contradict them. One function gives the spellings by which legends, mosaics, scenes and weights compare bands, so `prob.water` and `Water_prob` count too. `rasterize` records its legend's names.

**Test.** `test_a_legend_must_have_the_order_of_the_bands_however_those_are_named` in `tests/python/test_stale_metadata.py`, and `tests/python/test_every_door.py`.

**Cost.** Bands that were reordered under a stale attribute need new names before their right legend is taken.

# N68. `learn` and its weights ignored the names of bands

**How it showed.** A tester of the fix for [F87](F87-bands-in-another-order.md) learned from scenes that had the same named bands in two orders, and got an accuracy of 0.48 for 0.9998. Good weights gave 0.0002 on an image whose named bands were in another order. Nothing warned of either.

**The cause.** Features are taken by their order, and nothing read their names.

**The fix.** The features of scenes are refused if a name is that of one band here and of another there. The weights file records the names, as `made_from.data.band_names`, and an image or a held-out scene is checked against those. Guides are checked against each other in the same way, by `guide_band_names`. Names that merely differ are accepted, and so are images and weights files without any. A `Scene` of xarrays keeps the names of its bands, and is therefore saved as a Zarr.

**The test.** The two that name this ID in `tests/python/test_like_its_file.py`.

**The cost.** Bands that rightly pass their names on, such as a sliding window of years, must be renamed. A weights file keeps the first 16 different lists of names. Weights from before this fix have none.

# I601. Bands that are no classes became classes

**How it showed.** WorldCereal's products have a label and its confidence before the probabilities. The map was then "probability" everywhere, with a proven gap of 0%. Two networks in one stack gave ten classes. No flag could select bands.

**Fix.** `--bands` selects them, and a raster is refused if a run of its bands adds up as probabilities do while all of them do not. That rule also replaces the refusal of a last band that follows all the classes. The test for an alpha band that is only clear or opaque stays, since logits do not add up, and so does the mask that the fourth of four bytes makes without any flag.

**How bands are selected.** A file or an array is wrapped, and told which planes or chunks it need not fetch. Those are then read as absent. A mosaic renumbers its pieces when it loads them, and opens each file with its own selection, so its fast paths and its manifest stay as they were. Selecting inside the decoders was not chosen: it would have changed the memory that each format declares, and plain files would no longer be read in place.

**A wrong guess.** The first rule only asked that a run stay within rounding of 1, 100, 255, 1,000, 10,000 or 65,535. The seeded test of sound scores refuted it at once. Whole logits with an offset of 50 stay near 255 over six bands, and 60 classes in percent that were rounded up add up to more than we had allowed. Now the variance of the run's sum must be below a fiftieth of what independent bands would give. The same figure picks the run's ends where classes are rare.

**What stays a limit.** A band of labels from 0 to 2 beside whole probabilities is within their rounding. It becomes a class that never wins, and if it comes first it shifts the codes.

**Tests.** `tests/python/test_selected_bands.py`.

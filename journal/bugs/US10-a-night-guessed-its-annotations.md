# US10. A night guessed what its annotations were

**Found by** a tester who worked as a mapping team.

**How it showed.** `nightly` refused what `learn --validate` takes: a chosen layer, a `.tiff`, a URL, and scenes in `images/` and `masks/` or with polygons.

**Cause.** It had a search for scenes and lists of endings of its own, and went by whether a name was a local file.

**Fix.** Those are deleted. The engine says whether a name is one image and which scenes a folder has, and the package's `Drawing` draws polygons once for all trials.

**Tests.** `test_each_night_reports_and_is_judged_by_the_map_that_it_made` in `tests/test_a_week_of_nights.py`, which has layers and a `.tiff`, and `test_held_out_scenes_are_found_as_learn_finds_them_and_labeled_with_the_maps_flags`.

**Cost.** Held-out scenes are described once more, before the training.

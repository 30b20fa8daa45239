# L203. Learning dropped the names of a network's bands

**Found by** a tester of learning and the numbers.

**How it showed.** Without a legend, `learn --scores` took annotations that gave the bands' classes other codes, and `label --weights` took such pins. The map named no class.

**Cause.** Only `label --scores` made a legend of the bands' names.

**Fix.** Annotations are checked against those names, and weights without a legend take them from the scores that they label. The weights file does not keep them as a legend: a later legend with other names and codes would then be refused.

**Test.** `test_the_names_of_a_networks_bands_serve_without_a_legend`.

**Cost.** Such a map now has a legend, so one from an earlier release may have to be labeled afresh before it can be updated.

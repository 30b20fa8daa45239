# L203. Learning dropped the names of a network's bands

**Found by** a tester of learning and the numbers.

**How it showed.** Without a legend, `learn --scores` took annotations that gave the bands' classes other codes, and `label --weights` took such pins. The map named no class.

**Cause.** Only `label --scores` made a legend of the bands' names.

**Fix.** Annotations are checked against those names, and so are pins and an earlier map under weights without a legend. The weights file does not keep them as a legend: a later legend with other names and codes would then be refused.

**Test.** `test_the_names_of_a_networks_bands_serve_without_a_legend`.

**What failed.** At first the map took those names too. That caused [X243](X243-bands-misnamed-learned-classes.md) and [X245](X245-an-earlier-map-under-weights.md), and was undone.

**Cost.** Such a map names no class, and polygon pins cannot name one, unless there is a legend.

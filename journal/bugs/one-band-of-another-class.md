# Weights for water took a band of buildings

**Found by** the fixer of [L226](L226-a-band-renamed-to-another-class.md), as a lead.

**Cause.** A single band has no order, so its name was not even recorded.

**Fix.** The weights record it. A network's one band must keep its *subject*: its name without a date, and without words such as `prob` or `band`. A legend whose second class has the new name lets it pass. If the scenes had several subjects, their names were those of files, and say nothing.

**Not chosen.** The spellings that serve several bands would have matched `water_prob` with `building_prob`.

**Test.** `test_weights_for_one_band_refuse_that_of_another_class`.

**Cost.** Weights from one scene whose band is called after its place refuse another place, until they are trusted. Older weights have no name to compare.

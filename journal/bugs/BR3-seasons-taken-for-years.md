# BR3. The seasons of a guide are dealt out to the years of a series

**Found by** a tester who attacked the fixes of reading.

**Kind.** A wrong answer or a refusal, and mild. It is a regression of 411ae0bc: 0.6.0 does not have it. The journal of TL12 names the cost, but the manual does not, and no note in `changes/` says that such a call is refused.

**How it shows.** Label three years with one guide, an xarray whose dimensions are `season`, `y` and `x`. If it has three seasons and no coordinate, the first year gets spring alone, the second summer and the third autumn. The map differs from that of the same guide as a plain array, without a word. With a coordinate such as `spring`, the call is refused. In 0.6.0, or if the dimension is called `band`, all seasons guide every year.

**Cause.** `has_dates` (`python/seamline/_series.py`) goes by a dimension's name, and `WORDS_FOR_DATES` has `season`, `month`, `week` and `day`, which name the bands of composites too. Without a coordinate, `by_own_dates` deals the parts out by position.

**Fix.** For a guide, those four words count only if the coordinate has times or the series' dates, or if the guide has a further dimension for its bands. Pins have no bands, so for them the words count as before.

**Test.** `test_a_guide_of_seasons_serves_every_year_of_a_series`.

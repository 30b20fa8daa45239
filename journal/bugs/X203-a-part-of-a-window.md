# X203: A window's map gave way to a small part of itself

**Who found it.** A tester of the fixes. [The fix of Z3](Z3-small-aoi-replaces-a-window.md) had missed it.

**How it showed.** In a `.npy` or a `.png`, a window replaced one that contained it. And in any format, an area that lay mostly outside the window replaced one that filled it.

**The cause.** A plain file's commit did not record where it lay, and an area was counted whole.

**The fix.** A plain file records its extent as a raster does. Windows of a grid without a georeference still replace each other there.

**Open.** The area is still counted whole.

**Tests.** `test_a_small_window_replaces_no_larger_one` and `test_an_area_counts_only_within_the_window`.

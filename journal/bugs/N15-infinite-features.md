# N15. Infinite values made learning lose a band

**How it showed.** With `-inf` in 2% of a raster's values, the learned weights had an accuracy of 0.60, where the logits alone had over 0.95.

**The cause.** Only the outer 0.5% of a band were trimmed, so its deviation became 1e37, and all its finite values alike.

**The fix.** A band is fitted on its finite values, and the others are clipped to just beyond those. Codes for missing data from 1e20 up count as infinite.

**The test.** `test_learning.py::test_infinite_features_do_not_hide_the_others`.

**The cost.** None.

# M1, M2. The gap and the bound of a float grid were those of another model

**How it showed.** One score of -300 rounded a whole folder to integers, which then converged with a gap of 0 and labels 9% from the best. And about half of all float grids reported a bound below the score of their own labels.

**The cause.** The scale followed the greatest value, values were rounded to the nearest step, and nothing counted what that lost.

**The fix.** A folder's costs (a pixel's best score less each other one) and strengths are rounded down at the finest scale that fits (`io::folder::scale`). The best scores are added up apart, and a cost that is out of reach is clipped, so neither an offset nor an outlier costs precision.
Each tile adds to its labeling's energy the most that rounding can have hidden (`model::Remainders`), so the gap holds for the model as given. If that alone breaks the tolerance, the job stalls and says why. A strength so large that it leaves the median under 1,024 steps is refused. Python's arrays take the same path.

Rasters and learned weights followed with [M15](M15-the-gap-of-a-raster.md).

**The tests.** `test_fractions.py`, and the fuzzer `test_random_fractions.py`. `tools/check.py` now checks a float folder in floating point, certificate included, and `tools/audit.py` rounds a raster as the documents now say.
Three tests pinned the old rounding, and now pin the new one as exactly: `fractions_are_rounded_once_at_a_stated_scale`, `steps` and the logarithms in `maps/test_reading.py`, and the border without data in `maps/test_jobs.py`, which allowed 0.05 and now demands equality.

**The cost.** A float folder is read twice more when it is described, and a tile once more in each visit. It is nearly always solved in 32-bit words. A tolerance below about 0.03% is out of reach for it. `export` writes it with each pixel's best score at 32,767. A job's description has new fields, and reports have `quantum` for marginals too.

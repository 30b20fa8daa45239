# PB5. A named box missed what resampling spreads

**Who found it.** A tester of outputs and updates.

**How it showed.** Scores of 30 m were labeled on a grid of 1 m. One column was changed, and exactly its box was named. A fresh run then scored 443,239, against the update's bound of 436,514.

**The cause.** The planner grew a named box by a reach of its own, which knew nothing of resampling.

**The fix.** The reader says how far it spreads a change. It takes a pixel in the middle of each patch to the source's pixels that it takes in, and those back to the map. The longest side of that is added to the reach of the model or of the guide.

**Test.** `tests/test_random_surveys.py`, whose chains all name such a change. It fails on 0.6.0.

**The cost.** A few more tiles around each change of a resampled input are read.

# H72. A grid with fractions refused the highest temperatures

**How it showed.** Promise 90 allows temperatures up to 1e100. With a folder of floats, `--temperature 1e100` got "the temperature is 5.12e102; give a number from 1e-100 to 1e100".

**The cause.** The temperature was checked again after it had been turned into the solver's units.

**The fix.** In those units it is capped at 1e100. No score is large enough to move a belief by a bit there.

**The test.** `test_a_model_with_fractions_takes_the_highest_temperature` in `tests/test_marginals.py`.

**The cost.** None.

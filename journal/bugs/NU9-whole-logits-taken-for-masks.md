# NU9. A series took whole logits for masks

**Found by** a tester of numbers.

**How it showed.** Two dates of int16 logits lead by 10,000, for classes of which the first never becomes the second. The job was refused, since the pixel had "no history that the rules allow".

**The cause.** A difference of 9,000 is a mask only between floats. But whole logits become floats under rules, and neither the series nor merging was told where they came from.

**The fix.** A model's description lists the dates with whole logits, and both ask it.

That alone would have given a wrong map in the place of the refusal. The kernels clip every cost at 64 to 128 of the dearest edges, so they cannot tell which of two very sure dates is the surer. Floats that lead by 2,000 had that fault too. The step that mends masked labels on the exact costs now looks at every clipped label. It takes the pixel's best history if that is better whatever the neighbours are.

**The tests.** In `tests/maps/test_forced_labels.py`: `test_of_two_dates_that_break_a_rule_the_less_sure_gives_way_however_sure_it_is`, and the int16 cases of the test on dear patches.

**What it cost.** Nothing where no such label is taken. The bound still counts the clipped cost, so such a job can end as `stalled`, with a true but wide gap.

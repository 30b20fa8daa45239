# A wild value set the scale of a guide or a feature

**Found by** the fixer of [L214](L214-one-parcel-of-minus-9999.md) and [L221](L221-one-pixel-of-minus-9999-in-a-guide.md), who left it. One pixel of 30,000 drowned a guide's contrast, and one parcel of 1e7 a graph's features.

**Cause.** Both fixes knew only a list of usual codes.

**Fix.** One function finds the values that lie beyond a gap of eight times the range of all the others. They must be few, or all one code. A guide leaves them out as it does the codes. A graph has them replaced by a usual code, in training and under its weights, which record them. So no stored plan changes its form.

**Not chosen.** To trim the greatest differences would also trim the real edges of a clean image. And a gap alone would take the probability of a rare class for wild, so the median of each annotated class never is.

**Tests.** `test_a_wild_value_leaves_a_guide_its_contrast`, `test_nor_do_wild_values_drown_them` and the one after it.

**Cost.** One more pass over a graph before learning, or two if it has such values. A guide with a few real outliers, such as ships at sea, now has the scale of the rest.

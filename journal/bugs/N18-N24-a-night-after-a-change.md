# N18, N24. The nightly run could not get past last night's weights

**How it showed.** After a class was removed or a band was added, every night failed, even with `--afresh` (N18). The script also said "published" before the new link was on disk (N24).

**The cause.** It insisted on scoring last night's weights, and labeled by the legend that they were learned with. It did not sync the folder of the link.

**The fix.** Every map is labeled by tonight's legend. If last night's weights are refused, the night learns afresh. It publishes without the comparison only if the two sets of weights really are for other classes or bands, so that a passing fault cannot switch the comparison off. The folder is synced.

**The test.** `test_nightly.py`: weights that no longer fit, tonight's legend, and publishing reaches the disk.

**The cost.** On the night after a class is added, only `--min-iou` guards the map.

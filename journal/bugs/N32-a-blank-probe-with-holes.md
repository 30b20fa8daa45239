# N32. `predict` checked the network on a blank window that had holes

**How it showed.** On a mosaic whose windows were nearly all blank, each with a pixel without data, a call with another network returned the earlier one's output.

**The cause.** [N28](N28-a-blank-probe.md) looks for windows whose output varies. A pixel without data is stored as 0, so it made a blank window vary.

**The fix.** Only pixels that have data count.

**The test.** `python/test_predict.py::test_or_on_one_whose_blank_windows_have_holes`.

**The cost.** None beyond that of N28.

# N37. A failed `Graph.save` destroyed the earlier graph, and a graph hid a later model

**How it showed.** On a full disk `Graph.save` left a broken chunk in the place of the earlier one, as in [N2](N2-a-save-that-fails.md). A `Grid` or a `Scene` that was saved into a graph's folder was ignored, and the old graph was solved, as in [N14](N14-a-stale-penalty.md).

**The cause.** `Graph.save` wrote in place. A folder with a `graph.json` is a graph, whatever else it holds.

**The fix.** A graph's files are written beside the old ones, and then renamed. A `Grid` and a `Scene` refuse a folder that has a `graph.json`.

**The test.** `python/test_coded_arrays.py`: a graph that cannot be saved, and a saved model is never mixed with an earlier one.

**The cost.** None.

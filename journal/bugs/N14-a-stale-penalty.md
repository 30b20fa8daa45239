# N14. `Grid.save` left an earlier `penalty.npy` in force

**How it showed.** A grid without a penalty was saved into the folder of one that had one. The folder's best score was 12,232, and the grid's 17,610.

**The cause.** `save` skipped what the model lacks. A `Scene` left a stale guide in the same way.

**The fix.** `save` refuses a folder that holds a file which would be read as a part of the model. It deletes none, since that may be the only copy. The new files are written beside the old ones, and then renamed.

**The test.** `python/test_coded_arrays.py::test_a_saved_model_is_never_mixed_with_an_earlier_one`.

**The cost.** None.

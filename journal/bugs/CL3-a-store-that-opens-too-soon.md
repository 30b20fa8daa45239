# CL3. A store of `predict` opened and was empty

**Found by** a tester of the clients.

**How it showed.** Wrong answer. One update ran twice at once. The second removed the first's windows, and the first then finished the store, which xarray opened with nothing in it.

**Cause.** Finishing compared only the image's version, which was the same, and not the log's length.

**Fix.** A run that finds a later entry in the log ends. It looks before and after it writes the metadata, and withdraws that if it came too soon. **One case is open:** a request that arrives after its sender's death. [The design](../fencing-the-writers-of-predict.md) has the cost.

**Test.** `test_a_run_that_is_overtaken_as_it_finishes_leaves_no_open_store_with_gaps`, `test_an_update_that_removes_windows_late_closes_the_store`, and the seeded histories beside them.

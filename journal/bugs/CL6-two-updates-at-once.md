# CL6. Two updates at once spoilt a store of `predict` for good

**Found by** a tester of the clients.

**How it showed.** Every later call said that the store was written by two networks, and all its windows were lost.

**Cause.** Any window with other values wrote that mark, also one that an overtaken update had made of another image.

**Fix.** In a store with a log, the mark is written only if a stamp shows that both windows had the same input. Any other such window is replaced. [The design](../fencing-the-writers-of-predict.md) has the cost.

**Test.** `test_an_update_replaces_a_window_that_an_overtaken_one_stores_late`, and the seeded histories.

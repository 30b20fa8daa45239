# N28. `predict` checked the network on a window without data

**How it showed.** On a mosaic of 16 by 16 windows whose left margin had no data, a call with another network returned the earlier one's output.

**The cause.** The window to check was picked from 16 at even steps, which there all lay in the first column. On a mosaic that is mostly empty they could all be blank too.

**The fix.** The stored windows are searched, in a fixed random order, until 16 are found whose output varies. If there is none, one that has data is checked.

**The test.** `python/test_predict.py::test_another_network_is_refused_on_a_mosaic_with_empty_margins`.

**The cost.** To resume a store that is nearly all blank, every chunk is read.

# X710. `predict` with an area could crash

**How it shows.** One of 20 runs of a new test ended with a segmentation fault in shapely's `contains_properly`.

**The cause.** The threads that read windows ahead all asked the same prepared shapes which pixels lie in the area. GEOS builds a prepared shape's index when it is first used, without a lock, and shapely lets go of Python's lock meanwhile. The bug is as old as `aoi=`. It needs many windows on the area's outline, which the earlier tests lacked.

**The fix.** One thread at a time uses the shapes. Only windows on the outline need them.

**The test** is `test_only_one_thread_at_a_time_uses_an_areas_prepared_shapes`.

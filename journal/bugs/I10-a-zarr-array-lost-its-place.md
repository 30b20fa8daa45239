# A zarr.Array lost its place

**Found by.** A tester of inputs.

**How it showed.** Its map had no CRS and no transform, although its path gave both.

**Cause.** Python handed over only the array's own attributes. Its coordinates are other arrays of its group.

**Fix.** Python gathers those too. An array that names a grid mapping and has neither a group nor a place is refused.

**Test.** `tests/python/test_every_door.py`.

**Cost.** A few more reads of metadata.

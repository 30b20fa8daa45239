# CL17. A worker that was forked during `areas` hung

**Found by** a tester of the clients.

**How it showed.** A thread called `areas` in a loop, while the main thread forked workers that called it too. Some hung in `cached_property`, and one in GDAL.

**Cause.** A child inherits the locks that other threads held. Before Python 3.12, all instances share the lock of a `cached_property`. GDAL, PROJ and SQLite have locks too, and only the engine is loaded anew.

**Fix.** `_fork_safety.py` has a cached property without a lock, and a gate around the calls into those libraries and around their imports. Any number of threads may be inside, and a fork waits until the others have left. One plain lock would have let only one sheet be written at a time.

**Tests.** `tests/python/test_forks_beside_products.py` forks while a thread is held at each of the two places.

**Cost.** A fork waits for the vector file, the sheet or the drawn raster that another thread is at.

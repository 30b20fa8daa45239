# F101. A call from Python moved a running job to another store

**How it showed.** A tester of the fix for [F85](F85-the-first-store-for-ever.md) changed the endpoint while one thread's job was writing to a bucket, and wrote to another bucket from a second thread. The first job failed, since its unfinished pieces were gone.

**The cause.** Each call made the process look at the settings of every bucket again, including those that a running job was using.

**The fix.** A call holds the buckets that it has used until it ends. The settings of a bucket that is held are looked at again only when another call begins to use that same bucket.

**The test.** The one that names this ID in `tests/python/test_like_its_file.py`.

**The cost.** None beyond F85's: a bucket's name stands for one store at a time in a process.

# N17. A forked worker hung on any URL

**How it showed.** A process read a URL and then forked a pool of workers. Their first request never returned.

**The cause.** The threads that make requests were started once, and a child has none of its parent's. It also shared the parent's connections, and its queue of events on watched files.

**The fix.** Each process has its own of all three.

**The test.** `python/test_calls.py::test_a_forked_worker_reads_a_url_that_its_parent_has_read`.

**The cost.** None.

# U8. A process that was forked during another thread's call could hang

**Found by** a tester of clients.

**How it showed.** One thread labeled, and the main thread forked workers that labeled too. With graphs 5 of 26 hung, and with small rasters 6 of 805.

**The cause.** A child has none of its parent's other threads, so a lock that one of them held stays locked. Fifteen statics could be reached from Python. [An earlier fix](N17-a-forked-worker.md) had keyed some by the process's id, but inside the very lock that was inherited. The child also inherited the dead threads' share of the memory.

**The first fix.** All of them are now a `PerProcess`, whose value a child makes anew. It learns of the fork from a counter that `pthread_atfork` raises. The separate checks of the process's id are gone.

That was not enough. Beside three calling threads, 2 of 452 workers still hung, and 49 of 400 that were forked during the process's first calls. The library had no symbols, so it is a guess that they waited in the allocator, and for one-time initialisations in our libraries. None of 532 hung that were forked right after a call.

**The second fix.** A child loads a new copy of the native module at its first use, if a call was under way or another living thread had used the engine. That copy shares no state with the inherited one.

**The third fix.** The tester's own script then still lost its first worker. A process's first call holds a lock of Python's `tempfile` while that looks for its folder. A child now gets a new one. To look for the folder at import would ignore a `TMPDIR` that is set later.

**What lost.** To take every lock before a fork would make the fork wait for a disk, since the settings of stores are read under one. To refuse calls in such a child would break pools that replace their workers.

**Tests.** `test_a_process_that_is_forked_during_a_call_can_make_its_own`, `test_a_worker_gets_an_engine_of_its_own_only_if_it_needs_one` and `a_child_has_a_new_value_though_its_parents_is_locked`.

**Cost.** A child decodes again what its parent had in the cache. A copy takes as much memory as the module's file, some tens of megabytes. Where none can be loaded, as where `memfd_create` is forbidden or after the package was replaced, only the first fix applies.

# U210. Behind a slow `progress` function, Ctrl-C came too late

**Found by** a tester of clients and access.

**How it showed.** A `progress` function took a second for each round. Ctrl-C in round 15 of 30 raised `KeyboardInterrupt`, and the map had been replaced. An exception from that function did the same.

**The cause.** Events wait in a queue without a limit, so the engine had long published.

**The fix.** Before the commit, the engine puts a barrier into that queue and waits until Python has reached it. To hand over each event in step would hold up the engine at every tile.

**Test.** `test_a_call_that_is_ended_in_a_slow_progress_function_writes_nothing`.

**Cost.** The output appears only once `progress` has caught up. The call returned no sooner than that before.

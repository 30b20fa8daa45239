# H110. `fetch` gave up after 72 s, and not after a minute

**How it showed.** The promise check saw a `fetch` wait for 65 s. A tester of the core then staged it, by restarting the nodes while a result was out of reach.

**The cause.** The program looked at the time only between attempts, and a node holds a request for outputs for 12 s before it refuses it. An attempt could begin just before the minute was over.

**The fix.** An attempt that begins in the last 15 s of the minute, after at least three have failed, is cut off a second after the minute. Any other runs its course, since it may be a long transfer.

**Test.** `test_a_command_gives_up_after_a_minute_though_its_last_request_is_being_held` in `tests/cluster/test_commands.py`.

**The cost.** If a cluster comes back in the last seconds of the minute, a slow request that would have succeeded is given up. The minute still counts for each request, and while the nodes write a raster's pieces it counts from the last progress.

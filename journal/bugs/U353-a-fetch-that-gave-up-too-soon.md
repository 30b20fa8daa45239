# U353: `fetch` gave up while its result was being made again

**Found by** a fixer. It was a known issue.

**How it showed.** Every copy of a result was lost, and to compute it again took over a minute. `fetch` ended with "unavailable".

**Cause.** The client's minute ran from the last outputs that it had got. Nothing told it that work was under way.

**Fix.** The leader's status of an ended job has `recomputing`, which counts the tiles' rounds that have been made again. A client that reads outputs looks at it every 10 s, and its minute begins again at each value that it has not seen. A flag would have kept it waiting for an attempt that is stuck, or that fails again and again.

**Test.** `test_a_fetch_waits_for_over_a_minute_while_its_result_is_being_made_again`.

**Cost.** One status every 10 s during a long fetch. If not one tile is finished in a minute, the client still gives up.

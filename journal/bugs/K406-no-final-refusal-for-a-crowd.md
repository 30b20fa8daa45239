# K406: many clients of lost results never got the final refusal

**Found by** a fixer, from a tester's lead.

**How it showed.** Forty clients polled twenty results that were lost, and whose input had changed. After five minutes some still got only 503.

**Cause.** A fetch of a lost result [gives way](../work-follows-the-tiles.md#fetches-that-waited-for-nothing) after half a second if another waits. But the final refusal was given only to one that had waited for all of its 12 s.

**Fix.** A fetch that gives way gets the final refusal if the leader has just given its outputs up. An older verdict does not count, since that request is about to cause another attempt, and the input may be back.

**Test.** `test_many_clients_of_lost_results_all_get_the_final_refusal`.

**Cost.** One more flag in a message. In a crowd, a fetch can be refused for 16 s after a failed attempt, though the input was restored meanwhile. A client that asks less often than that can still miss every verdict.

# X202: A killed run cost a version of the confidence

**Who found it.** A tester of the fixes. [The new rule of expiry](../when-a-version-expires.md) had missed it.

**How it showed.** A run was killed at its first write to the map. The older map could be restored, but its confidence was gone.

**The cause.** The confidence's install counted as completed while its run could still fail.

**The fix.** It is completed by a record of its own, once the map is in place.

**Tests.** `test_the_run_after_a_killed_one_keeps_the_confidence_of_the_last_confirmed_map` and `test_a_map_and_its_confidence_can_be_restored_after_a_killed_run`.

**The cost.** One more record for each confidence or trust map.

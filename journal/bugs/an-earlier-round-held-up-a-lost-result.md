# A wish for an earlier round held up the remaking of a result

**Found by** the simulator, with the seed 32420023257.

**How it showed.** The store had lost a result. A client that asked for an earlier round of that job was told to wait, for ever.

**Cause.** Each request pins its round, and logs are not folded beyond a pin. So the new run never became results. But only results could have answered, by saying that the round is superseded.

**Fix.** Pins do not hold the logs of an archived job.

**Test.** The last in `tests/cluster/test_poor_stores.py`, which failed on real processes before the fix.

**Cost.** None.

This cause was found on real processes. The seed itself still failed, [through the simulator's own mistake](K301-a-slow-remaking-taken-for-a-hang.md).

# H9. A poison tile that killed the leader was not quarantined

**How it showed.** One tile killed five nodes of seven, three of them leaders.

**The cause.** A new leader found its predecessor dead before it had loaded the jobs, and so marked no shard as suspect.

**The fix.** Tiles [always run in a child](J2-poison-in-every-tile.md), so nothing has to be marked.

**The test.** `test_poison.py`: on the leader. **The cost** is that of J2.

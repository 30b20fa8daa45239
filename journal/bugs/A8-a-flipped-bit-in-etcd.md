# A8. A flipped bit in etcd's database was served as the truth

**How it showed.** One bit in one voter's `db` changed a confirmed bound.

**The cause.** etcd checks its log but not its database, and our values had no checksum.

**The fix.** Each value ends in a CRC-32C of its key and content. On a mismatch the next member is read, and the damaged member's node is told. That member hands over etcd's lead, and is replaced while the others run.
If every member is damaged, `recover` goes ahead though a quorum answers, and leaves the damaged values out. A key that vanishes is [A25](A25-a-voter-that-lost-a-key.md).

**Tests.** The two `test_a_flipped_bit_...` in `tests/cluster/test_cold_start.py`.

**The cost.** Four bytes for each value, which is a new format.

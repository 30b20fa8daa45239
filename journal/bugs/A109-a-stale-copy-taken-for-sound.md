# A109. `cluster recover` took a member's stale copy for a sound one

**Who found it.** A tester of the fix for [A88](A88-A89-damage-in-your-own-etcd.md).

**How it showed.** In the user's own etcd, `leader` was damaged on one member, and later the users on the other two. The cluster had no leader, and no recovery cleared the damage.

**The cause.** Every commit compares `leader`, so the first member had applied none since. Its old copy of the users passed its checksum, and writing that again changed nothing on the others. The recovery also halted etcd only through the first member, and gave up at the first call that failed.

**The fix.** A copy counts only if it is no older than the latest damaged value. etcd is halted through each member that has a sound `leader`. A call that fails is made again for 10 s.

**The tests.** Those that name this ID in `tests/cluster/test_damage_in_their_etcd.py`.

**The cost.** `recover` waits up to 16 s for a frozen member, and not 8. The member that fell behind stays so until its owner replaces it.

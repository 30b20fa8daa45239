# X463. A machine of an abandoned recovery still halts the cluster if it returns in a restart

**Found by** a tester who attacked the fixes of recoveries.

**How it shows.** Hang; promises 50, 210, 225, and `+needless-operators`. As in O404, one side is recovered and fails, and then the other is recovered and works. After a power cut, all its voters come back on their disks, and so does one machine of the abandoned side. All take that machine's dead identity, and say "etcd has no quorum ... run `seamline cluster recover`". If the same machine returns while the cluster runs, the cluster recovers by itself.

**Cause.** The fix of O404 does not reach this case. `Peers::adopt` (`crates/node/src/etcd/peers.rs`) sets `displaced` only if this process has heard a leader in the last 30 s, and keeps it only in memory. The `served` mark on the disk could stand in for that.

In one run, a running side of a single node halted in the same way, when the machine returned right after its recovery.

**Open.** No fix has been tried. `test_the_machine_returns_after_a_power_cut` is expected to fail.

O404's own test, `test_one_machine_from_an_abandoned_recovery_halts_no_cluster`, failed in 8 of 20 runs beside other load. In the log that we read, the machine returned under 2 s after the recovery, and nobody recovered again. So it is marked as showing this bug, and the fix of O404 has no test that must pass.

# X463. A machine of an abandoned recovery still halts the cluster if it returns in a restart

**Found by** a tester who attacked the fixes of recoveries.

**How it shows.** Hang; promises 50, 210, 225, and `+needless-operators`. As in O404, one side is recovered and fails, and then the other is recovered and works. After a power cut, all its voters come back on their disks, and so does one machine of the abandoned side. All take that machine's dead identity, and say "etcd has no quorum ... run `seamline cluster recover`". If the same machine returns while the cluster runs, the cluster recovers by itself.

**Cause.** The fix of O404 does not reach this case. `Peers::adopt` (`crates/node/src/etcd/peers.rs`) sets `displaced` only if this process has heard a leader in the last 30 s, and keeps it only in memory.

**The part that is fixed.** A running side halted too if the machine returned within seconds of its recovery, so O404's test failed in 8 of 20 runs. `recover_if_displaced` counts only voters that have noted the cluster's nodes, and a node looked for that just once a second. It now looks twenty times as often while it follows no leader. That cause is by reading. `test_one_machine_from_an_abandoned_recovery_halts_no_cluster` must pass again.

**Open after a restart, since no safe fix is known.** The finder proposed to let the `served` mark stand in for a leader that was heard. But an abandoned side has that mark too. Take two histories, in which n3's side has the greater identity:

1. n3 to n5 are recovered and fail. n1 and n2 are recovered, and the power is cut.
2. n1 and n2 are recovered and fail. n3 to n5 are recovered, n3 dies, the other two confirm a job, and the power is cut.

Then n1 to n3 start. Their disks differ only in times of day. In the first history they should recover. In the second that would deny a confirmed job, though no operator has given up n4 and n5, which may just be slower to boot. So they wait, and name the machines and the command. To keep the lesser identity would deny the job as well. A fix needs the order of the two recoveries, which an identity does not record, and which only clocks could give.

`test_the_machine_returns_after_a_power_cut` is the first history, and is expected to fail. The second has no test: our draft let all voters return before its last recovery, so that none took place. The proposal was rejected by this argument, and was not built.

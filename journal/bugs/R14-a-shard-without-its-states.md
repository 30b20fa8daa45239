# R14. One process went on without its tiles' states

**How it showed.** Without `--state`, one failed read of a spill made `seamline marginals` exit with 0 and other bits, or with 1.

**The cause.** Such a process logs no states. A shard that had lost its spill was restored from its log all the same, and a folded log says that no tile has a state.

**The fix.** Where no states are logged, a shard that starts again drops its log. It then counts as lost, and is made again from round 0, or the job is rewound. Should `restore` be given a folded log without states all the same, it refuses.

**Tests.** `test_own_disk`: a failed read of a spill. In the simulator one process now has sick disks and unreadable inputs, and `staged/sick_disks.rs` plants the bug again.

**The cost.** After such a fault the job waits 12 s, and computes its rounds again.

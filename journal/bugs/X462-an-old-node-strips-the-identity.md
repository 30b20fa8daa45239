# X462. A machine that hears of a recovery under 0.5.0 does not take part after its upgrade

**Found by** a tester who attacked the fixes of recoveries.

**How it shows.** Hang; promises 10, 51, and upgrading.md ("A machine that comes back later with the old release"). Five nodes of 0.5.0. n5 is down during the upgrade. The others then go through one recovery that suspends tokens, or two of any kind. n5 boots once with the old release, and is then upgraded. It gets no vote and answers 503. It says "etcd has no quorum ... no answer from n4 ... run `seamline cluster recover`", while the others serve. If it is upgraded before it boots, it joins.

**Cause.** The old node adopts the new identity from a greeting, and saves it without the fields that it does not know: `doubted_recovery`, `ancestors`, `store_id` and `restored_epochs`. `Peers::meet` (`crates/node/src/etcd/peers.rs`) takes equal nonces for `Meeting::Same`, and never mends that. But `Peers::greet`, `duties::join` and `find_survivors` compare whole identities, so each side drops the other's answers. By reading, one recovery with a store is enough too, and a recovery ordered on that node would leave the others out.

It is older than today's fixes. They widen it, since `ancestors` now differs after any second recovery.

**Fix.** Of two identities with one nonce, `Peers::meet` takes and saves the fuller. The protocol only replaces its copy, since the epoch and the links stay the same. To show an older node no later identity would not have mended the disks that have one already.

**Test.** `test_a_node_that_saved_a_recovery_under_an_earlier_release_takes_part_after_its_upgrade`. It has today's node save the stripped identity from a greeting. The finder's own test needs the program of 34e2d569, and was not run again.

**Cost.** None.

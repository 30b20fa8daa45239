# X461. A stale machine of a missed recovery lifts a suspension, and a revoked token works

**Found by** a tester who attacked the fixes of recoveries.

**How it shows.** Security; promises 12, 75, 114, and recovering.md step 4. Five nodes, no store, and the operator eve. n5 goes down. After a power cut the other four recover by themselves, since one disk is empty. n4 goes down. Eve is revoked. n1 to n3 are lost. `cluster recover` on n5 rightly says that eve is suspended, and nobody runs `user confirm`. Then n4 is started on its disk, as recovering.md says. Within seconds eve's revoked token gets 200, as an operator, and nothing tells anybody. If n4 stays down, it gets 503.

It needs n5's identity to be the greater. That is a toss of a coin after one recovery, so the test recovers twice.

**Cause.** Today's fix of O402, which lets a suspension end by itself. n4 brings the `Row::Salvaged` rows of the recovery that n5 missed, so `is_whole(era 0)` holds. `lacks_nothing` in `Table::is_suspended` (`crates/node/src/trust/users.rs`) then checks only the cluster's own ancestors. But those logs went on into an era on another branch, where eve was revoked, and only one of its four logs is back.

A suspension should end by itself only if every era that the table knows of (by `logs`, `given`, `revocations` or `ancestors`) is whole, or descends from the doubted one. A returning node that was no voter brings no log of its era, so `Salvaged` should also name the era that salvaged it.

**Open.** No fix has been tried. We kept that of O402, whose bug took fewer faults. `test_a_machine_of_a_missed_recovery_lifts_no_suspension` is expected to fail.

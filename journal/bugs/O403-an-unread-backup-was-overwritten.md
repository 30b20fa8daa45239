# O403: a recovery without the store led to the loss of its backup

**Found by** a tester of the operator's tools.

**How it showed.** A machine was down while a store was added. The others were lost, and the cluster was recovered on that machine, without the flag. When the flag was given again, every job and revocation in the store was gone for good.

**Cause.** Any later identity could replace the arbiter, and one that was no longer recovering dropped the earlier backups.

**Fix.** The arbiter refuses an identity that was recovered without it (`Attested::is_unread_by`). That halts etcd, and the next `cluster recover` imports the backup. This backup lacks what was confirmed in between, so that recovery suspends tokens as one without a store does, and never begins by itself without a witness.

**Test.** `test_what_the_store_has_outlasts_a_recovery_on_a_machine_that_never_knew_of_it`.

**Cost.** One more recovery in that case.

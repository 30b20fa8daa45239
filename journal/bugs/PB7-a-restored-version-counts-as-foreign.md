# PB7. A restored version counted as edited

**Who found it.** A tester of outputs and updates.

**How it showed.** In a store, the last converged series was restored after two runs that had not converged. Its update was refused, as if another program had edited it.

**The cause.** A state knows a version that is kept until it is removed only by its commit. In a store that record has no stamps yet, so the restore could not find the kept files to be as written.

**The fix.** The restore follows the log from that commit to the record which has found the kept files intact, and takes the stamps from there. Adding the stamps to each state would have left the logs of earlier releases as they were.

**Test.** `test_the_last_converged_series_can_be_updated_once_it_is_restored_in_a_store`.

**The cost.** Such a restore reads a few more records. No format changes.

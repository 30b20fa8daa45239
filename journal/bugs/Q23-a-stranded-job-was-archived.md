# A job that an upgrade had stranded was archived before its true end came back

**Found by** a tester of the known issues; this last case by its fixer, by reading.

**How it showed.** Machines that had missed a job's end were upgraded and recovered alone, so the job was `failed`. An earlier fix let it take its true end from the others. With three machines up, that held only for the few seconds until it was archived.

**Cause.** A survivor's log of etcd was converted as if it were the authority, though it may be behind.

**Fix.** A log's stranded job is imported as unfinished, so it pauses. Only a mirror can show that the cluster has failed it.

**A failed attempt.** At first such a job was only kept from being archived. It then got its true end, but in one of the test's repeats its fetch hung. The cause was not traced.

**Test.** `test_a_job_gets_its_true_end_though_the_machines_that_saw_it_return_late`.

**Cost.** After a recovery during an upgrade, an unfinished job stays paused until somebody cancels it.

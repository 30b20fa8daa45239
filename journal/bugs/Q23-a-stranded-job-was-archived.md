# A job that an upgrade had stranded was archived before its true end came back

**Found by** a tester of the known issues; this last case by its fixer, by reading.

**How it showed.** Machines that had missed a job's end were upgraded and recovered alone, so the job was `failed`. An earlier fix let it take its true end from the others. That held only for the few seconds until it was archived, if three machines were up.

**Cause.** An archived ledger takes no rounds.

**Fix.** A stranded job that a recovery has found is not archived.

**Test.** `test_a_job_gets_its_true_end_though_the_machines_that_saw_it_return_late`.

**Cost.** Such a job keeps its rounds in etcd until it is forgotten. It still shows as `failed` until the others are back.

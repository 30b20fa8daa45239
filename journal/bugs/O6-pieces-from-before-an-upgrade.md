# The pieces of a publication that an upgrade cut short were never removed

**Found by** a tester of the operator's tools.

**How it showed.** A hidden folder, as large as the map, stayed beside the output after the job had published under the new release.

**Cause.** The new publisher sweeps only what its own log names.

**Fix.** Once a converted job has found that it may publish, it removes the folders that 0.3.0 named after it (`unlogged::remove_pieces`). One that holds the old map, moved aside, is kept. So are those of a job that fails instead.

**Test.** `test_what_a_job_had_written_before_the_upgrade_is_removed`, on a disk. The removal from a store has no test.

**Cost.** One listing of the output's folder for each such job.

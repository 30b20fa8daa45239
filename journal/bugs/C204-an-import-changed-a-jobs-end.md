# C204: an import turned a job that had failed into one that was done

**Found by** a tester who recorded clients under faults.

**How it showed.** A job had published on machines that a recovery went without. It ran again, and failed since a later map was in its place. When the machines returned, it became `done`.

**Cause.** The import merged the two publications, and success outranks failure.

**Fix.** A publication that has ended stays as it is.

**Test.** The second in `tests/cluster/test_returning_machines.py`.

**Cost.** The job's status does not say that it had once published.

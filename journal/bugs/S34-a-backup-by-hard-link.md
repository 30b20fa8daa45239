# S34. A backup by hard link stopped a nightly job

**How it showed.** The nodes wrote private maps, by their umask, into a folder that others may write to. A backup gave each map a second name, as `cp -l` does. From then on every job for that OUT was refused.

**Cause.** [S28](S28-hard-links.md) refuses to read such a file, and a writer opens the map that it is to replace, and its sidecar.

**Fix.** That look is exempt. It shows nothing of the file to anybody, and the owners still decide whether the file may be replaced.

**Test.** `test_a_backup_by_hard_link_stops_no_nightly_job` in `tests/cluster/test_owners.py`.

**Cost.** None.

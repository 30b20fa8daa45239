# S28. A hard link under a root (open)

**How it shows.** A job reads a file outside the roots through a hard link under one. It cannot change the file, since publishing replaces a name. Tokens and keys are refused by their content.

**Cause.** A hard link is as much the file's name as any other, and nothing tells where the others lie.

**Why it stays.** To refuse all files with several names would refuse data sets that were copied with `cp -l`, `rsync --link-dest` or DVC. With `fs.protected_hardlinks` at 1, whoever can make the link could also have copied the file.

**Test.** `test_a_hard_link_opens_no_file_outside_the_roots` in `tests/cluster/test_access.py`.

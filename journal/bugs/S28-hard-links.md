# S28. A hard link under a root

**How it showed.** A job read a file outside the roots through a hard link under one. Where `fs.protected_hardlinks` is 0, anybody who can write under a root can make such a link to a file that only the node may read.

**Cause.** A hard link is as much the file's name as any other, and nothing tells where the others lie.

**Fix.** A file with several names is read only if all who can put a name into its folder can also read the file. They could have copied it there, so the link gains them nothing.
To refuse all such files would refuse data sets that were copied with `cp -l`, `rsync --link-dest` or DVC. The rule goes by owners and modes, so it needs no setting of the machine on which the link was made.

**Test.** `test_a_hard_link_opens_no_file_that_its_maker_may_not_read` in `tests/cluster/test_access.py`, and one in `crates/io/src/access.rs`.
It replaces a test in which the files' own owner linked files that anybody could read, and which demanded a refusal. That is now the control.

**Cost.** One more `stat` for a file that not everybody may read. A private file with several names in a shared folder is refused by the nodes, so the client uploads it.

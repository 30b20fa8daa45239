# A11. A node deleted a stranger's folders

**How it showed.** With `--data /var/lib`, Debian's `etcd/default` was gone two seconds after the start.

**The cause.** Every folder under `etcd/` was taken for a former identity's.

**The fix.** A folder without our format marker is refused if it has anything under a name that a node replaces or deletes. In our own folder, only names of 16 hexadecimal digits are former identities.
An `identity` that cannot be opened is now an error, and not an empty disk.

**Test.** `test_a_node_deletes_nothing_that_it_did_not_write`.

**The cost.** Such a folder is refused. Give the node one of its own.

# A20. Merging the owners of files could halt the cluster

**How it showed.** One side of a recovery replaced a user's map, and the other published a new one. The sides merged while a node was down. When it came back, the cluster halted with "etcd has gone backwards".

**The cause.** The version of the users counted the owners' changes by their content, and a merge could change the content and leave the count. A copy with the same count and another content passes for a later one.
Such a merge was not written to the nodes' disks either, since they file the users by that count.

**The fix.** The count is kept, and no longer derived. After a merge it is higher than that of each side whose owners differ from the result.

**Tests.** `test_the_owners_of_two_sides_of_a_recovery_merge_though_a_node_misses_that`, and `merged_owners_are_later_than_those_of_either_side`, which takes over from the check of the count in `owners.rs`.

**The cost.** None. The format is the same.

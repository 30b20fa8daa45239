# OP1. A machine that was upgraded late served scrambled maps

**Found by** a tester of upgrades, with the real programs of 0.5.0 and 0.6.0. OP2 and OP6 have the same root.

**How it showed.** A machine came back with 0.5.0 into an upgraded cluster, got a vote and led (OP6). After its own upgrade it served a job's labels with 67% of the pixels wrong, for good, with status 200 and exit code 0. Going back to 0.5.0 with a store did the same to the whole cluster, by way of the recovery that the nodes asked for (OP2).

**Cause.** 0.6.0 added the order of a job's tiles to its plan, stored results by position, and left the disk format at 7. Every guard against an earlier release compares only that number. So 0.5.0 read such a plan, dropped the field that it did not know, and stored the rest. Positions were then taken for tiles' numbers, and nothing in an output said whose it was. The golden test had allowed it: a new field only needed a new sample in the same file.

**Fix.** There are three parts, and each would have prevented the wrong map.

1. The disk format is 8. The arbiter's first line names it and is covered by its checksum, so an earlier release cannot recover from the store, and a later one is told apart from damage. The order that founds an etcd was refused only if it lacked a format, which held for formats 5 and 6 alone. It is now refused with any other format. The golden file of a format is now pinned whole, with the shape of every stored type.
2. Each output of a new job ends in its tile's number (`compute::ordered`). The node that gathers outputs checks and strips it, so a mix-up is an error.
3. An old plan is believed only if it cannot have been harmed. 0.5.0 dropped the price of fetching together with the order, and no job by rows has a price of 0. For any other old plan the node works the order out again from the job's spec, which 0.5.0 carried as opaque bytes. That mends mirrors, etcd and backups alike, and rewrites nothing. If the spec cannot be read, the result is refused with the reason.

| Other ways | Why not |
|---|---|
| Compare each mirror's header with a hash from the leader | After OP2 the leader's own header is the harmed one |
| Mend headers during the conversion | They lie in mirrors, in etcd, in backups and on machines that return years later. Large specs are in blobs, which a conversion cannot read |
| Tell a harmed header by its missing field | 0.6.0 has stored it again since, with the field at its default |
| Mark the store's `id` with the format, for a better message from old nodes | Clusters can share a store, and one upgrade would stop the others |

**Tests.** `tests/cluster/test_stored_orders.py` opens a cluster that the real 0.5.0 has harmed, with strips, a stack, a window, marginals and a series. `an_output_in_another_tiles_place_is_refused`, `an_arbiter_names_its_disk_format_and_only_earlier_ones_open` and `tests/cluster/test_late_upgrades.py` cover the rest.

**Cost.** Both formats are new. An output takes 4 more bytes and one more copy in each step, which was not measured. Each old job's spec is read once by each node that serves it. `Model::order` is now part of the stored format of 0.6.0. The counts of requests and core time that 0.5.0 dropped from harmed jobs' reports are gone for good, and their maps are not mended where a client has already written them.

# Q14: small nodes refuse a small graph

**Open. Found by** a tester of small clusters.

Five nodes of 256 MiB refuse `regions:3000 --tile 300` as needing 1.4 GiB. One process solves it in 100 MB. `--tolerance 0` has no part in it: the figure is the same without.

The figure is a bound for the worst data, with all 180 labels in play. It is about 280 MiB on each node, of which such a node has 157 for jobs. One process alone is already counted at 250 MiB, so no other cut into shards would fit. To admit the job by its usual needs would break the promise of `--memory`. A fix needs a solver with a smaller worst case, and none was built.

`test_five_small_nodes_take_a_small_graph` is expected to fail.

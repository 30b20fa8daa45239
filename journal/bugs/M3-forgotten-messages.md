# M3. A graph with many labels forgot its messages

**How it showed.** A Potts chain of 2,000 variables and 100 labels stalled 9% below its optimum.

**The cause.** A tile could keep 160 bytes for each link. One that needed more dropped its lanes, its messages and its best labeling in every round.

**The fix.** A tile may keep all the lanes that it may have. The old figure is now only what admission expects in the usual case.

**The tests.** `test_graph_truth.py`: a Potts chain with many labels.

**The cost.** Admission reserves more for the worst data: `regions:100000` needs 884 MiB where it needed 332. By a dry run, the graph of 100 million parcels needs 36.0 GiB of memory in all where it needed 35.4, and about 222 GiB of disk where it needed 216. For the worst data it now needs 1.5 TiB of disk. Those figures are for one process; [M37](M37-the-large-graphs-disk.md) has a cluster's.

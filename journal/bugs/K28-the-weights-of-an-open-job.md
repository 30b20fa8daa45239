# K28. The weights of an open job were counted nowhere

**How it showed.** A graph's weights with 100,000 classes fit in a description, and decode to several megabytes. Every open job kept a copy, and stated the same needs as one with two classes.

**The cause.** [S9](S9-S17-what-open-jobs-hold.md) counted headers, plans of mosaics and whole graphs, but not the weights or the plan for learning that come packed in a description.

**The fix.** They count in `Needs::open_bytes`, at 8 bytes for each number and 48 for each list (`Packed::held_bytes`).

**The test.** `a_job_needs_memory_for_its_weights`, in `job/src/model/graph.rs`.

**The cost.** A job needs up to four times the size of its weights more on each node, which is usually under a megabyte.

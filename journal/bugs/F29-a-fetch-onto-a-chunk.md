# F29. A fetch replaced a chunk of its own graph

**How it showed.** `fetch JOB -o graph/chunk-0.npz` put the learned weights in the place of the job's input.

**Cause.** A result names only the `graph.json` of a graph in chunks, since the chunks are many.

**Fix.** An output with the name of a chunk is refused if the manifest beside it is an input, before and after links are resolved.

**Test.** `test_a_fetch_never_overwrites_a_chunk_of_its_graph` in `tests/cluster/test_outputs.py`.

**Cost.** None.

# J2. A job whose tiles were all poison killed every node

**How it showed.** With every read of the scores aborting, seven nodes of seven died in one round.

**The cause.** Tiles ran in the node until a first death had been seen, and all nodes met theirs at once.

**The fix.** On a cluster, whatever reads or computes on a user's input always runs in a child process (`node::quarantine`). The same design mends H4, H5, H9, K13, S8 and S13.

- All jobs share one child, and so one allocator, one cache of decoded input and one allowance for opening. A child for each job was K13. The child lives only while a job or a request needs it.
- When it dies, each call is repeated in a child of its own job, and then alone there. Three deaths alone are the verdict, as before. A child that dies before it is ready is no evidence.
- The node opens each program too, after the child has survived that. The protocol's thread adds up sums and decides rounds, and must not wait for a process. Since [H24](H24-a-node-opened-its-input.md) it opens no input for that.
- The leader's marks on suspect shards are gone, and with them `Slot::suspect_until`.
- The wheel starts its children by a script that loads only the compiled module. With the whole package, 20 small jobs took 32 s of processor time, and now take 2.
- One process alone starts no child. It has nobody to protect, and Python lends it arrays.

**The tests.** `test_poison.py`: every tile; memory; input that kills whoever opens it.

**Tests that changed.** `test_poison.py` allowed two deaths, and now allows none. It no longer looks for the warning of a tile that runs in the node, since none can. Two tests of `test_voters.py` took the only other process
of a node's group for etcd, and now pick it by its command. `MemoryLimit` adds up a node and its children. In the simulator, `staged/poison.rs` demands no death where it demanded one or two, and the test of the marks after a power cut has gone with the marks.

**The cost.** Every state crosses a pipe twice in each round, and each node opens a job twice. The wire format has changed. These are seconds of processor time on three local nodes of one thread, from one run each on a busy machine. The digests are the same.

| Job | Before | After |
|---|---|---|
| `label mosaic:6144x6144` | 12.8 | 12.9 |
| 100 rounds on 36 hard tiles of 56 x 56 | 10.8 | 11.3 |
| `marginals mosaic:384x384 --tile 128`, 10 rounds, whose states are large | 19.6 | 25.3 |
| 20 jobs of one small tile, in turn | 0.33 | 0.57 |

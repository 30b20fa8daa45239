# TO13. When the core nodes' disk really fills, etcd dies, and no job can be forgotten to free it

**Found by** a tester of the operator's tools. It is open. Its test, which is expected to fail, is in `tests/cluster/slow_bugs_of_full_disks.py`.

- **Kind:** standstill. Nothing is lost, and the cluster resumes once somebody else frees room. **Promise:** K-22, 391 ("forgetting jobs always works and frees room").
- **Steps:** `cluster up` of one or three nodes on a disk (a tmpfs) that another program then fills. With `cluster up`, all nodes share one disk. Wait 15 s, and `seamline forget JOB`.
- **Expected:** the job goes, and its room with it. **Came:** `forget` waits for as long as it is left to: "etcd has no quorum: 0 of its 3 voters run ... run `seamline cluster recover`". It does add "this node's disk fails ... No space left". In the first second or so `forget` still works. An idle cluster ends so too.
- **How often:** in all 5 runs that waited, on 1 and 3 nodes.
- **Cause:** etcd's members exit on ENOSPC, and cannot start again: "this node's member cannot start error=No space left on device at .../etcd/.tmp...". A node keeps no reserve on its disk, as it does in a store (`node/src/reserve.rs`).
- **Proposed fix:** keep a ballast file beside etcd's data, delete it when a write or the member's start gets ENOSPC, and put it back later. Do not advise a recovery while the disk is the reason.

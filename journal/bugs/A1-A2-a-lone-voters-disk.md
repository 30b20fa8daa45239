# A1, A2. A disk from the time of a single voter

**How it showed.** The first node came back on a copy from before the others had joined. It led an etcd of its own, vouched for no jobs (A2), and invited a voter of the true etcd, which wiped its data (A1).

**The cause.** A lone voter started at once, and a node wiped its member at any leader's word.

**The fix.** A lone voter starts only once as many machines answer as there are replicas, and none of them has a newer log or list of members. A node refuses an invitation while its member has a leader, and stops a member that leads though a newer list of members lacks it.

**Tests.** The first three of `tests/cluster/test_cold_start.py`.

**The cost.** A cluster with one voter and several replicas, once restarted, serves nothing until enough machines have come. It could not have run a job before that.

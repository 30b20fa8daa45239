# F96. A submission that had to wait replaces a later command's map

**This bug is open.**

**How it shows.** A tester of the fix for [F78](F78-a-command-that-waited-before-its-claim.md) let an operator's `label --detach -o OUT` wait for a slow input, or for a frozen cluster. Another command published to OUT meanwhile. The job then replaced that map.

**Cause.** A job's place in the order of writers is taken by the node that accepts it.

**Why it is not fixed.** The client need not see the storage at OUT, so it cannot take that place, and its clock cannot be compared with the storage's. A fix would have the cluster give out a place before the submission, which is a new request and does not help while the cluster is frozen. None was tried.

**Test.** The one that names this ID in `tests/cluster/test_outputs.py` is expected to fail.

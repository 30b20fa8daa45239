# F96. A submission that had to wait replaces a later command's map

**This bug is narrowed, and still open.**

**How it shows.** A tester of the fix for [F78](F78-a-command-that-waited-before-its-claim.md) let an operator's `label --detach -o OUT` wait for a slow input, or for a frozen cluster. Another command published to OUT meanwhile. The job then replaced that map.

**Cause.** A job's place in the order of writers is taken by the node that accepts it.

**The attempt.** The command notes what is at OUT and at the confidence when it begins, and looks again after the upload, just before it submits. If something has been published there, it ends with 1 and submits nothing. That stops both of the tester's cases.

**What is left.**

- The client need not have the cluster's keys or mounts, so it looks only at disks that it sees, and at no store.
- A `.tif` does not say who wrote it, and an earlier job that publishes must not keep a later one out. So a change is let pass if the cluster remembers a job with that output. A marker would tell the writers apart, but earlier jobs would give way to it, even if the submission is then refused.
- The last request may itself wait, if the cluster freezes just then. Python's `submit` computes a lazy array before the first look.

A full fix would have the cluster give out a place before the submission. That is a new request, and does not help while the cluster is frozen.

**Tests.** Those that name this ID in `tests/cluster/test_outputs.py`. The case in which OUT has had a job is expected to fail.

**Cost.** A submission also fails if what was published while it waited came from an earlier command or from another cluster, or if the file was only touched. After any change it asks for the list of jobs.

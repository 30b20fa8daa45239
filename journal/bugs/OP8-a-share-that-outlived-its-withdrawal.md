# OP8. `unshare` did not end the nodes' reading of a map

**Found by** a tester of the operator's tools and the guards.

**How it showed.** Ada shared a published map, and Bob ran a job with it as model and guide. After `unshare`, the page still drew her map for him, and `fetch --confidence` still read its values.

**Cause.** The right to read a job's files was checked at its submission only. The three requests that open a model later (`guide`, `measures`, and `pieces` for a confidence) asked only whether the caller sees the job.

**Fix.** All three go through `Service::check_may_open_model`. It finds whose results the job's files are, by the survey that a submission makes, and asks the leader in every request whether the job's owner or the caller still sees each. The owner counts because to share a job is to show its guide: Ada's own job on her private map must still draw for Carol.

The finder proposed to store the authors with the job. That would have left out every job from before the upgrade. So a node makes the survey when it is first needed, also for another engine's job, and keeps it until it has been unused for 30 seconds. Only the survey is kept, never the verdict.

**Test.** `tests/cluster/test_withdrawn_shares.py`.

**Cost.** The first such request of a user on each node looks at the job's files and their logs. Later ones ask the leader once for each foreign result, and not at all if there is none. Operators and the nodes' own publishers pay nothing. A job that was admitted while the map was shared still runs to its end, publishes, and gives its labels.

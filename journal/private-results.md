# Private results
<!-- For its users: Who sees a job, and how its owner shares it -->

Up to 0.3.0, every token could list every job, follow its events and fetch its map. The manual said so, but a sentence in a manual does not keep one team's survey from another.
A user now sees their own jobs and those that are shared with them. Operators and viewers see all.

## Where the check is

| Option | |
|---|---|
| In each route | More than a dozen routes tell of a job, and the next one would be forgotten |
| In the leader | Results, logs and progress do not pass through it, and a node answers from its mirror when there is no leader |
| **In the node's service, where a job's status is read** | Chosen. Nearly everything begins with the status, and the rest calls one function |

`tests/cluster/test_privacy.py` tries every route. The leaks that we had not thought of at first were not under `/jobs/JOB` at all: the metrics name jobs, and a browser's session
was treated as a viewer, since it may only look. That would have let any user see everything by asking for a cookie. A session now sees what its user does.

## What sharing is

| Option | |
|---|---|
| A flag that makes a job public | Too coarse for a cluster that two teams use |
| A secret link | It cannot be withdrawn from one person, and does not end with their token |
| Groups | They need commands and a table of their own. A list of names can grow into that |
| **A list of names in the job's ledger, with one name for everybody** | Chosen. It is committed, mirrored and recovered with the job |

Whoever a job is shared with may look and fetch, but not cancel it, forget it or pass it on. `--share` sets the list at submission, so that a nightly script needs no second command.

Another user's job gets 403 and not 404. That admits that the id exists, and names the owner. But a colleague who was sent an id is told what to ask for, where a 404 would have them believe that the job is lost.

## What is still seen

All users have the same roots, so a published map can be anybody's input if it lies under a readable one. The reason why a job is queued may name the users and jobs that it waits for.

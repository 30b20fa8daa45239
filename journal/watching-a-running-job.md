# Watching a running job, and telling jobs apart
<!-- Checking and measuring: Where progress comes from, what Ctrl-C means, and how the page may cancel -->

A newcomer who tried the system found that a large job is invisible. It ends in round 1, so for all its life the page
showed one percentage, no map and "0.00 s". The program also refused the short ids that the page showed, and Ctrl-C left a
job running in silence while the same key in Python cancelled it. The choices below were argued, and only the chosen
designs were built, so there are no figures for the others.

## Where the tiles' progress comes from

Only a shard's runner knows how far the shard has come. There were three ways to bring that to the page.

| Option | Cost while nobody watches | Cost while somebody does |
|---|---|---|
| Each heartbeat carries a count for each shard, and the leader keeps them | Up to 16,384 counts a job in every heartbeat period, through the one node that is the bottleneck | One request to the leader |
| The browser asks every node | Nothing | It must reach and trust every node, which it cannot through one `ssh -L` |
| **The node that serves the page asks the others** | Nothing | One request to each node a second, however many people watch at that node |

We chose the third. The protocol gained one function that reads its state, and no message. The same survey brings each
process's processor time and resident memory, which the protocol may not know, since it has no clock and reads no files.
Ranges of tiles that touch are joined, and the picture has at most 256 x 256 cells, so neither grows with the image.
The survey has not been measured on hundreds of nodes.

## Cancelling from the page

The session's cookie could only look, because a browser sends it to every port of a host, and on a shared machine
another port may be another user's server. That server would learn the cookie, so neither `SameSite` nor a token that the cookie
can fetch would protect anything. The CSRF token is therefore given only in the answer to the login, which takes the
user's real token, and it is kept in local storage, which belongs to one port. It permits cancelling and nothing else.

## What Ctrl-C means

It could cancel in both the program and Python, as Slurm's `srun` does, or in neither, as Ray's `job submit` does. A slip of the
finger should not cost an hour of the whole cluster, and a job that is left running can still be cancelled, so it cancels in
neither. Python used to cancel because the caller had no handle on the job. Now the exception names it.

A job in one process says nothing at Ctrl-C. Our library listens for signals through a pair of sockets, and that process promises to open none.

## The address in the environment

The contract says that a job without `--cluster` runs in one process. Had `SEAMLINE_CLUSTER` overridden that, the same script would
upload its input in one shell and not in another. So the variable gives only the address, and the bare flag still has to ask for it.

## Names

Names are not unique, since the cluster would have to refuse a nightly script its name. To let a name mean the newest of its jobs
would be convenient for `status` and dangerous for `forget`, so there is one rule for all commands: a word that fits several is refused.

## A job's log and its lifetime

Both stay outside the protocol. A log in the ledger would survive any crash, but each change of a waiting job's reason would become
a commit. So the nodes keep their latest lines in memory, and are asked for them as for their tiles. A lifetime is part of the job's
description, and the leader forgets an expired job by the request that a client would send.

We wanted results to expire *only* by a lifetime, and did not get there. Beyond 1,000 ended jobs the cluster still forgets the oldest
of the user who has the most. That limit bounds etcd and every list of jobs. To drop it needs lists that come in pages, and a measurement of a change of leader
with many more ledgers; to refuse new jobs instead would stop a nightly run for the sake of old results.

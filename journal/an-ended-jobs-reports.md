# An ended job's reports, through a recovery
<!-- The cluster: How they outlast a recovery, and when a client is told that they are lost -->

**The problem.** In nine of [a hundred thousand seeds](a-hundred-thousand-seeds.md) a client waited for ever for an archived job's reports. They are kept in etcd and
in up to 16 of the job's results, but in no ledger, and a recovery filled the new etcd from ledgers alone. So each recovery silently halved their protection, and
once the results were lost as well, and the input had changed, nothing was left.

**A wrong guess.** We had written that these seeds needed only a final refusal, since five or more disks had been wiped. But in six of the nine the nodes ran their own etcd,
and a survivor's old member may well have had every report. A recovery read that member, took the ledgers, and deleted the rest.

A survivor can hold the reports in three places: a result, its member of the old etcd, and a mirror that missed the archiving.

| Option | Why not, or why |
|---|---|
| Put the reports into the ledger's summary | By far the least code. But every node would keep a thousand jobs' reports in memory, at about 130 bytes a round, and every new leader would read them |
| Keep them on every node's disk, as part of the mirror | Nodes that join later must all fetch them from etcd, and the way from a recomputation back to etcd is still needed |
| Let the nodes that have them write to etcd | No leader is needed. But then only the leader's transactions are fenced, and nobody knows when none is left |
| Restore them before the recovery ends | One survivor with a failing disk would hold up the whole cluster |
| **The leader restores them while it leads** | Built. It needs no change of any format on disk, and a successor just starts over |

We built only the last. The two places that a recovery destroys are first copied into a result without outputs, under a name that no shard has. That way they are
checksummed, reported, served and dropped by code that was there already. The leader then looks up each archived job's last report in etcd, and if it is missing, commits them in order.
The same step puts the reports of a recomputed job back. A mirror that has only the first reports of a job is not used.

**When to give up.** A client is told that outputs or reports are lost when the recomputation has failed, no node that is up has them, and no node has come or gone for 12 s (a minute, if
most are down). We first wanted to wait until no member was down, but a scrapped machine stays a member for an hour. So the refusal says "on no node that is up", and if
one returns with them, they are served again. An input that is only unreadable fails nothing: the client keeps waiting, and is now told that reason.

The simulator checks each such refusal against etcd and the disks, and demands that etcd end up with every report of a job whose input is unchanged. That check was too eager at first: it
counted the logs of the failed recomputation as copies (seed 700980). In 100,320 seeds, clients were told of lost outputs in 239, and of lost reports in 2.

# Converting old data
<!-- The cluster: How a new release takes over the folders and the etcd of an old one -->

**The problem.** To go from 0.2.0 to 0.3.0, a team had to fetch its results, create a new cluster, and hand out new tokens. No test had ever opened a file that an earlier release had written.

## The corpus came first

`tests/corpus` has one of everything, made by the two releases' own programs. Its first run found a break that nobody had announced: 0.3.0 refuses a `predict` store that 0.2.0 began from an array, because it takes another digest of the image. It also corrected the converter. I had copied the types from the golden list, but a node of 0.2.0 stored its users' table bare, and only etcd had the listed type.

## A node's folder

The new segments are written beside the old ones, and one rename of the format's marker commits them. Converting a segment at a time would need less room, but neither release could then run on a folder whose disk had filled half way. Renaming the whole of `files` would fail where that is a mount point. The tests kill the program at every `mkdir`, `write`, `fsync`, `rename`, `unlink` and `rmdir` of a conversion. They do not cut the power. A state folder of 333 MB took 1.5 s, on a busy machine.

## etcd

Only the last of these was built.

| Option | Why not, or why |
|---|---|
| Read both formats for ever | Old types would stay in the protocol, and old keys name a nonce that the new ledger does not have |
| Treat the upgrade as a recovery from the nodes' mirrors | A mirror may lack the last commits, and every unfinished job would be marked as uncertain |
| Copy to a new prefix | It needs the same fence, and changes the names that users' access rules and backups know |
| **In place, behind a fence in the leader's key** | Old and new keys differ in their names, so the old ones can stay until all new ones are there |

Every node may try. Each transaction draws a new number into the fence, so only one node gets on, and another takes over after two still seconds. With a constant fence all attempts would be correct too, but 400 nodes would each write every key into etcd's history.

A mirror's states get revision 1 and etcd's get 2. With one number for both, a node that had missed a job's end would never be told of it.

I tried an upgrade of one node at a time against the real old programs, although the manual says not to. The new node could not read the old ones' greetings, took them for dead, and advised a recovery, which would have split the cluster. It now asks at a route that old nodes lack, names them, and refuses to recover. The old nodes serve until they lose their quorum.

## What a job keeps in opaque bytes

To write a result, a node decoded the job's whole spec, with every type of every reader, and worked out the map's size, place and legend from that. Several of those types had changed between the two releases. A spec now records that outcome, `About`, when it is submitted, and another engine reads only that and the task. The converter computes it for old jobs, by the old rules. A spec of more than 480 KiB records none, since both might not fit in a submission.

## Jobs that cannot go on

Within one format, a job without its engine pauses, because old nodes may return. After a conversion they cannot, so the job fails and says what to do. Its saved round is archived like any other.

For `--state` there was no way to fetch at all, so `fetch --state` is new. The job's own command serves a finished result only if today's description of the model confirms all of the old one, the tasks are equal, and no option was added. That fails for rasters of 0.2.0, which stamped files differently. Silently running the job again would always be right, but could take hours where the user expects seconds.

## Under load

I killed a five-node cluster of each old release while three clients submitted detached jobs, and started it with the new one. All 170 confirmed jobs were there: 141 done and published, and 29 failed as unfinished. In each format the owner of an old map could replace it, and another user could not.

## An etcd that is behind at the upgrade

Release 0.3.0 noticed that etcd had gone backwards by comparing content. Today's nodes compare watermarks, and converted mirrors at first had none. A review put back an older etcd just before an upgrade: a revoked token worked again, a finished job was gone, and `recover` saw no reason to act, where 0.3.0 had halted and kept both.

Both conversions now make a watermark by counting submissions, ends, forgettings and changes of the users. The count only grows, so a mirror that is ahead halts etcd in the usual way. It misses lost rounds of unfinished jobs, and publications. Importing every converted folder would catch those too, but would make each upgrade a recovery; it was not built.

# Leases for outputs
<!-- The cluster: Which node publishes a detached job's output, and how it knows that it has the real storage -->

The leader used to publish every output, [in its own process](publishing-without-a-client.md). Three faults came of that.

- A hung mount could be escaped only by giving up the leadership, so one user's storage interrupted everybody's jobs.
- Each new leader began the files again.
- A leader whose share was not mounted wrote into the bare mount point. The job was `done`, and everybody else still saw yesterday's map.

Who owned which file was a second record, in etcd, which shares no transaction with the storage. It needed announcements, proofs and stamps to guess afterwards what had happened.
The [log beside the output](a-log-beside-the-output.md) records the user in the commit itself, and makes it harmless for two nodes to write at once. What is left for the cluster is to choose a node.

## Who holds the lease

| Question | Options | |
|---|---|---|
| Where is it kept? | In etcd | A commit for each grant, and a stored format, for a fence that cannot reach the storage anyway |
| | **In the view** | Every node has it, so a new leader inherits it. If it is lost, two nodes write the same parts |
| Who gets it first? | The leader | One death would cost both the lead and the work |
| | **The node with the fewest leases, the leader last** | A node that has given one back is avoided for ten minutes |
| When does it end? | After a fixed term | The holder would have to renew it while it waits for storage, which says nothing about the storage |
| | **When its holder is down, or gives it back** | The holder's own process never touches the storage, so it is always able to |

## One rule for silence

All use of an output's storage is in a child process. A child that has neither computed nor heard from its storage for 15 s is killed, and the lease goes on. Each later holder waits twice as long,
so that storage which is merely slow still gets its map. Nor is a child killed before it has been silent for as long as it had worked, since the sync at the end of a large file is long too.

We began with 6 s, so that a lease could go round several hung nodes within the 30 s that a user may be left without a reason. But one lost request to a store takes longer than that to be repeated.
With 15 s, the holder instead asks the other machines who can see the log, and names that node as its successor.

To kill a child is simpler than to ask it to stop, but it then cannot clear up. A publisher that woke from a freeze sent a few more parts before its node learnt that the lease was gone, and they stayed.
So a node that loses a lease in the middle of a write sweeps that draft a moment later.

## How a node knows that it has the storage

It cannot, by itself: a bare mount point is an ordinary empty folder.

| Option | |
|---|---|
| Compare device numbers or the table of mounts | They differ between machines, and in containers. Only a lone machine uses its table, for want of anything better |
| The client makes the claim | It often cannot see the folder at all |
| The node claims, and another machine then looks for the claim | A node without the share leaves a log on its mount point, which later looks like the real one |
| **The node makes a probe, another machine looks for it, the probe is removed, and only then is the claim made** | Chosen. From then on, a node has the storage exactly if it sees that claim |

One other machine is enough. A majority would refuse clusters in which only a few machines mount the share, and two machines that see the same nonce do share a folder.

After the commit, another machine must see that too before the job is `done`. Our first rule had no exception, and a job whose storage had come to hang on all other machines then stayed `publishing`
although its map was in place. So if no other machine can read the log any longer, the witness of the probe has to do. A machine that sees the claim but not the commit does hold the job up.

## The order of writers

The client reads the log's number before it opens its input, through a node, and submits it. So a submission that waits for a slow input or a paused cluster cannot replace a map that was begun meanwhile.

## Maps from before the logs

They have no commit to name their user. At first we let any user replace such a raster, since it is kept. That was weaker than 0.3.0, which refused. The upgrade now turns the old owners into rows
that are only ever read, and only rasters from before there were owners go to whoever comes first.

## What did not go

We had expected most of `standstill.rs` to go too. It is about rounds and not about outputs, and only the part by which a new leader guessed how long a job had stood still could be deleted: that time is now recorded.
Inputs are still read in the child that runs the tiles, under their own rule.
Nor did the cluster's side get smaller: about 1,630 lines went and 1,820 came, since the witnesses and the children are new.

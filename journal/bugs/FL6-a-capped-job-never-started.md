# FL6. A capped job never started on unequal nodes, and blocked the cluster

**Who found it.** A tester of large fleets, and independently a tester of clients' records, as RC2.

**How it showed.** Three nodes had 256 MiB and one had 4 GiB. A job with `--max-cores 1` was admitted, and stayed `queued` since it "needs 573.5 MiB of memory, and 3.4 GiB are available". Every later job stayed queued behind it, on an idle cluster.

**The cause.** Three places each had their own idea of what fits.

| Place | The nodes that it counted |
|---|---|
| Admission | The largest that the cap allows |
| Placement | The least busy, which on an idle cluster are the first by name |
| The queue | All of them, whatever the cap |

So placement failed, the queue concluded that room was about to come, and it held everybody back for that.

**The fix.** `scheduler::fit` has the one rule: how many shards a node can take, and which nodes are the roomiest within a cap. Admission, the last attempt of placement, the queue, the reason that is shown and the verdict on a changed input all ask it. The reason now gives the memory within the cap.

Two smaller disagreements went with that. Admission had counted nodes that are too small for a single shard of the worst data, to which placement gives nothing. And the queue had gone by the number of replicas at submission, while placement goes by the present one.

The report also proposed never to hold jobs back while no other job runs. We left that out. With one rule the case cannot arise, and the exception would only hide the next disagreement.

**The test.** The simulator's `unequal_nodes::a_capped_job_that_is_admitted_starts_and_holds_no_other_back`, with the large nodes in every position.

**What it cost.** The last attempt to place a capped job sorts the nodes once.

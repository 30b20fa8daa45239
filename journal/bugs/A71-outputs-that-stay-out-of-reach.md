# A71. A fetch was told for good that outputs are out of reach

**How it showed.** In seed 20280245096. Disks were lost and damaged, the input changed, and a finished job failed when it had to recompute a shard.
One more copy of that shard turned up, so the leader verified the job. Then that copy's last round proved to be damaged. From then on a client got neither the outputs nor the word that they are lost.

**The cause.** The leader never called outputs lost while their job was verified and not archived, since its logs could serve. A job that loses a shard is no longer verified, unless it has failed.
And without that shard it is never archived. So only a new leader ended the wait. The seed fails in the same way before [A53](A53-a-cancel-in-another-mirror.md).

**The fix.** If such a job lacks a whole copy of a shard, the leader names the nodes with whole logs beside those with results, and its word is final once it awaits no node.
A client is told of a loss only if it wants a shard that none of them has.

**What stays.** A log that stops short of the job's last round is not served, even if it has the best round, as it did in this seed. Only the last round's digest is checked.
That is on purpose. A ledger has only the sum of all shards' digests, and the other shards may have been folded past that round, so nothing shows that such a log was not made again from the changed input.

**The tests.** `outputs_that_a_failed_job_loses_before_it_is_archived_are_called_lost`, in the simulator. `a_fetch_of_outputs_that_cannot_be_recomputed_comes_to_an_end` runs the seed.

**The cost.** None. Nothing is deleted, and no format changes.

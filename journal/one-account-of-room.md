# One account of room
<!-- The cluster: Who may fill a disk how far, and which copy goes -->

Admission, the logs, the uploads and the leader's repairs each had their own sum of what a disk held, and their own limit. Repairs could thus take the room of jobs and of imports, and nothing gave it back.

## The account

`job::room` has one sum, and one level for each purpose. Results and uploads are counted apart as well, since they stay. Copies are spread by them alone, so the logs of running jobs move no result.

## Which copy goes

**Results** are the leader's business, as before, and a copy goes only once those that stay have been read. The leader now knows their mean length, and drops the copy on the fullest disk. A move is an order for one more copy, so it has no state that a fault could leave half done.

**Uploads** have no leader. Each holder asks the first nodes in a blob's ranking whether they have it, and how full they are. Two rules for dropping were weighed, and only the second was built.

1. Drop a copy if enough nodes of a better rank confirm theirs. That ignores how full a disk is. And a node that leaves may hand its copy to the very node that has just counted on it.
2. Drop it if any others confirm theirs, and give up when asked for a confirmation meanwhile. Take the last attempt to begin among those that succeed. Its witnesses have given up their own, and began none that succeeded. So they keep their copies.

The simulator counts the copies of a job's upload whenever one is deleted. Two tests let random faults strike five disks that are four fifths full, and demand that only spare copies go and that a last job ends.

## What was wrong at first

- Each holder counted only on its own copies to go. On level disks it was no longer the fullest after one blob, so on real nodes 200 spare copies were not gone in five minutes. The simulator's tests had too few blobs to show it. A holder now counts on the others' too.
- A sixteenth of the disk for each user let a dozen users take most of what a running job had been promised. Together they now get an eighth of that.
- A job that waits is still started by the whole of `--disk`, and not by 27/32. Estimates are generous, so that lets more jobs end, and one that runs out gives the same advice.

## The costs

- A job needs a `--disk` that is 19% larger to be admitted.
- A third copy is not made beyond 27/32 of a disk. It was 30/32 for uploads, and 28/32 for small results.
- A census goes to eight nodes, where an offer went to three. A silent one delays a repair by 4 s.
- Disks that are over a quarter full send copies to a new machine.
- A nearly full disk rewrites a segment for a sixty-fourth of waste.
- Former segments that cannot be deleted take room from jobs. The importer alone does not count them, so such a node can still pass its `--disk`.

## What is left

`patches/admission-and-queueing.patch`, in this folder, has unmerged fixes with tests and pages for G6, G2, C401 and C402. It also has tests on real nodes of full disks, and of the limits on jobs and requests. It was never tested in full, and its changes to `service.rs` and the scheduler must be merged by hand. Its fix of G6 changes the wire. Its fix of G2 breaks `only_a_huge_job_has_shards_that_are_not_sized_for_the_worst_data`, and its fix of C402 does not pass the test. Its test of the limits needs a smaller job. It leaves out the README, the wire's golden file and the OpenAPI description.

- **G6.** The nodes could report each user's room to the leader. But pieces that they have already take none, so the client must hash its pieces before a refusal stands. [C5](bugs/C5-a-repeated-upload-that-would-not-fit.md) needs the same.
- **G2.** A plan counts a shard only on its runner, and every node holds about 5 KB for each.
- **Q14.** [Small nodes refuse a small graph](bugs/Q14-a-small-graph-on-small-nodes.md).

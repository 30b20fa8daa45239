# RC6. After `polygons --cluster`, a node could read no upload

**Who found it.** A tester of clients' records under faults, by reading the code behind a failed submission.

**How it showed.** Somebody made polygons on an idle cluster, and somebody else began a long job within five seconds. From then on every uploaded job paused with "there is no ac2d91...", and a graph's submission exited with 1. That lasted until the node had no job left. The earlier suspects KN33 and KN61 had the same symptom.

**The cause.** All of a node's jobs and requests share one child process. Whichever of them started the child gave it its source of blobs for life. The request for polygons reads no upload, so it had been given an empty source. Every later job kept that child alive.

**The fix.** A `Subject` now takes only a `NodeBlobs`, a trait that the node's driver alone implements. The mistake no longer compiles.

We also considered looking each blob up through the subject of the call. But the child keeps manifests that several subjects share, and such a manifest may ask for a blob after its first subject has been dismissed.

The children that store outputs are not shared in that way. The painters' child has no source either, but it is given whole specs and reads no input.

**The test.** `test_outlining.py::test_a_child_that_was_started_for_polygons_reads_the_uploads_of_later_jobs`.

**What it cost.** Nothing.

# R15. A slow upload lost its beginning

**How it showed.** An upload took over an hour. The job was accepted, and paused for ever for want of its first pieces.

**The cause.** Each blob was deleted an hour after it came, and no submission was checked against what the nodes had. A node that was cut off also deleted the blobs of jobs that it had not heard of.

**The fix.** Before a node submits a job, it has a majority of each blob's replicas read, check and renew it, and refuses with 404 if they cannot. The program renews its blobs every ten minutes while it uploads, and sends again those that are missing.
A node deletes a blob only if the leader has said, after the blob's hour was over, that the node knows every job.

**Tests.** `test_keeping`: an upload that takes over an hour; a blob which no node has. No test waits for the renewal after ten minutes, though the first uses the same request.

**The cost.** There is a new route, `POST /v1/blobs/renew`, and the wire format changes. The replicas read an upload once more when its job is submitted, and every ten minutes before that.

# H3. A job failed because the holders of its upload were down while it published

**How it showed.** Three of seven nodes were killed as an uploaded job began to paint its confidence. It failed for good, though they came back.

**The cause.** A blob that was out of reach counted as input that this node cannot read, and the publisher gives up when all nodes say so.

**The fix.** For an upload, the painter answers "unavailable", and the publisher waits.

**Test.** `test_keeping`: its upload is out of reach for a while.

**The cost.** If the upload is lost for good, the job stays `publishing` until it is cancelled, as a running job stays paused.

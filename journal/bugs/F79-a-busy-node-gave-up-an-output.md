# F79. A node whose memory for opening files was taken gave up a job's output

**How it showed.** A reviewer of the fix for [K47](K47-a-long-list-of-inputs.md) saw by reading that a publisher tries only three times. We then had another job's old index come slowly from a store, and a nightly job failed within seconds.
So did a job with a confidence, while another user's large legend was being read. Both results could still be fetched.

**Cause.** The publisher counted a lack of that memory like any other failure. And a node that could not open the model to paint a confidence passed for one that cannot read it at all.

**Fix.** If others hold the memory, the publisher waits without using up a try, and the painter answers 503. The job says what it waits for. Work that fills the memory all but by itself still fails, as in [F67](F67-a-busy-node-refused-a-nightly-job.md).

**Tests.** Those that name this ID in `tests/cluster/test_greed.py`.

**Cost.** Such a job stays in `publishing` for as long as the memory is taken.

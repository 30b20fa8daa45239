# R10. Outputs that were lost before archiving never got the final refusal

**How it showed.** A job was done, its input changed, and all copies were lost within seconds. Clients were told to try again for ever.

**The cause.** Only the leader can make a refusal final, and it was asked only about archived jobs. The simulator's client hid this, since it gave up at any refusal once an input had changed.

**The fix.** The leader is asked about any job with a failure.

**Tests.** `test_keeping`: a final refusal. The simulator's client now gives up only at a final refusal, and also fetches from jobs that have failed.

**The cost.** None.

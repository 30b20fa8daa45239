# A30. A fetch went on with the shards of a job that a rival had replaced

**How it showed.** Seed 20270215410. A node that a recovery had missed was gathering outputs for a client when it joined, and learned of the same job's later submission. It answered that a better round had replaced the job's best.

**The cause.** The request kept the first submission's division into shards, and the outputs that it had so far. With a rival that asks for something else, one answer could have had outputs of both jobs.

**The fix.** A request is tied to the submission that it began with. If that changes, the client is told to ask again.

**Test.** That seed, in `crates/sim/tests/seeds.rs`.

**The cost.** None.

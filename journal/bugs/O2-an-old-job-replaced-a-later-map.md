# A job that was publishing at an upgrade replaced a later map

**Found by** a tester of the operator's tools, and as E2 by a tester of the known issues.

**How it showed.** A cluster of 0.3.0 was stopped while a job published. A command of 0.3.0 then wrote the same output. After the upgrade the job put its older answer there, and was `done`.

**Cause.** A converted job has no claim. It got a new one, which took anything without a log as seen. What the job had really seen was in its description, and nothing read that.

**Fix.** Before it claims, such a job compares what is there with its `predecessors`, by the stamp that 0.3.0 took (`node::unlogged`). If that differs, it fails and says to fetch its answer. The stamp of a `.vrt` took a normal form of the index and its CRS, in 300 lines, which are not brought back. So a `.vrt` must have been among the predecessors by name, and be older than the submission. A job of 0.2.0 noted nothing, and goes by the time alone.

**Considered.** To let a converted job take only a free name is simpler, but would fail every nightly job that an upgrade meets.

**Test.** `test_a_job_that_was_publishing_replaces_only_what_it_had_seen`, on a new part of the corpus that 0.3.0 has made.

**Cost.** The old map is read once more, if it is a single file on a disk. An old job also fails if an earlier job of its cluster has published there since its submission, which 0.3.0 allowed.

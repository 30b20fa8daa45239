# Attacking the budget

Somebody who did not write the fixes of K1, K2, K8 to K10, K12, A16, R17 to R19, S1, S3, S6, S9 to S12, S16 and S17 tried to break them, on real processes.

**What held.**

- The 21 cases that first showed these bugs pass with all fixes merged. Those of S count a node's memory together with its child's.
- A job that is paused at the limit for records can be fetched, before and after a restart, and then cancelled, fetched and forgotten. The three results are equal, and its user's next job runs.
- A job that fills the disk while it spills keeps to `--disk` and `--memory`, with one replica and with three. It pauses and resumes a few times, and then stays paused with the amount. A small job runs beside it.
- By reading, the users (3,000 tokens) and the owners of files (8,192) are bounded, though outside the budget.

**What broke.**

- [K16 and K17](K16-K17-two-limits-as-promised.md): two promised limits had been widened. Both are restored.
- [K18](K18-etcds-own-log.md) and [K19](K19-a-node-too-small-for-the-records.md) were found, and [K15](K15-marks-of-forgotten-jobs.md) was known. All three have been fixed since.
- With etcd's quota lowered below what it holds, there is no leader, and `forget` gets 503 with "database space exceeded". The quota has to be raised again.

**Not tried.** A graph's piece that decodes to many times its size, and 10,000 ended jobs at once.

**The tests that changed.**

| Test | Verdict |
|---|---|
| `test_a_failed_read_of_a_spill_changes_no_bit`, from 20 to 58 MiB | As strict. It demands that a read has failed, and the same bits |
| `etcd_does_what_the_plain_map_does` | Stricter. It has the same reads, and one of a page |
| The tests of links | Only a new field of a message |

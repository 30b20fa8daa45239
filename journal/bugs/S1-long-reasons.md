# S1. A long reason for failing stopped the cluster

**How it showed.** A job whose reason held a name of 900,000 bytes made every leader's transaction too large for etcd.

**The cause.** Nothing bounded a text between a tile and the ledger.

**The fix.** `api::reason` cuts the middle out of any reason over 2,000 bytes: where a node notes it, where the leader drafts it, and where a publication is abandoned. A job's title is cut likewise, and the names of its output may have 12 KiB.

**The test.** `test_budget.py::test_a_job_that_fails_with_a_long_reason_stops_no_other`.

**The cost.** Nothing.

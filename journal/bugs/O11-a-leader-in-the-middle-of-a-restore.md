# A node led while etcd's keys were being restored

**Found by** a tester of the operator's tools.

**How it showed.** The keys of the user's own etcd were put back one by one beside running nodes. A node led as soon as `leader` was there, denied the jobs, and overwrote the users.

**Cause.** The only test for a loss was the watermark, which lies in that same key.

**Fix.** Before each claim to lead, a node reads the revisions of three keys (`restore::halt_if_pieced_together`). The identity and the mark are always written together, so two revisions show a restore key by key. The term's key sorts last, so its absence shows a restore in order that is not over. Either halts etcd until `cluster recover`.

**What it left.** This notices a restore, and not every missing key. [A digest of the records](O12-single-keys-of-etcd.md) now does.

**Test.** `test_nobody_leads_from_a_backup_that_is_only_partly_restored`.

**Cost.** One more read for each claim. A restore key by key always needs `cluster recover`, even if it lacks nothing.

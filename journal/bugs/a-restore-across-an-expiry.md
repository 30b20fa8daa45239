# A restore that overlapped an expiry was kept for ever

**Who found it.** Seeded history 51 of updates of a Zarr, once those no longer patched.

**How it showed.** A restored version counted as edited, so it never expired. Nothing was lost.

**The cause.** The restore read the log, another writer committed, and then the restore claimed. It took the version at its claim for its parent, and so was not overtaken. That commit let the kept files expire while they were copied, and the last look found some of them missing.

**The fix.** The parent is the version that the restore had read. So it fails, and says who has written since.

**Test.** `with_updates_of_a_zarr_out_is_always_a_whole_version_and_nothing_is_lost`.

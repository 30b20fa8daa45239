# F8, F9, F10, F11, F13. Late requests to a store

**How it showed.** A request that arrived after a later job had published put an older `.tif`, sidecar, index or chunk back, or deleted the later map's metadata. The parts of a killed upload stayed for ever.

**Cause.** A `.tif` was one plain `PUT`, or an upload whose id only its process knew. Copies and some deletions had no condition.

**Fix.** A `.tif` has an attempt's folder like the other formats. In a store it and its sidecar are always multipart uploads, whose ids are in that folder, and to revoke the attempt is to abort them. A copy in S3 names the version that it replaces. Nothing of a `.zarr` is deleted in a store that has no conditional deletion.

**Test.** `tests/maps/test_overtaken_writers.py`. The tests' S3 server now checks the conditions of a copy, which moto ignores. `test_the_next_leader_publishes[tif-commit-*]` strikes at the request that completes the upload, which is now the last. The two tests of late writers in `test_publishing.py` and `test_late_writers.py` have gained a `.tif`.

**Cost.** About fifteen more requests for a `.tif`, and the rights to list, to delete and to abort. Without conditional deletions, labels cannot replace marginals in a `.zarr`. Stores without conditional copies were still open to F10: see [F27](F27-stores-without-conditional-copies.md).

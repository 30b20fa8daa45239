# F27, F31. Late requests, in a store without conditional copies

**How it showed.** This was what was left of F10. If the upload of a staged index or chunk arrived again after a later job had published, and then so did its copy into place, both succeeded, except in S3 (F27).
In Azure the same held for a `.tif`, since an upload there cannot be aborted: its blocks and their list could simply arrive again (F31).

**Cause.** Only copies in S3 named the version that they replace, and a server that ignores that was not noticed.

| Option | Why, or why not |
|---|---|
| Refuse to replace a map in such a store | A nightly job could not use Google's store |
| Google's own conditions | They need a generation, which listings do not give us, and we have no server to test them against. They would not help an S3 server without conditions |
| **Send each file to its name as a multipart upload** | Chosen. An upload's id can be used only once, and a successor aborts it. It is how a `.tif` is fenced already, and needs no condition at all |
| **Azure's conditions** | Chosen for Azure, which has no such ids. Its signature covers the header, so the request is signed again |

**Fix.** Each attempt at a `.vrt` or a `.zarr` tries whether an S3 server refuses a copy over the wrong version. If not, and always in Google's store, it begins an upload for each file, notes the ids in its folder, checks its marker, and only then completes them.
In Azure, every copy and the list of a `.tif`'s blocks name the version that they replace.

**Tests.** Those that name these IDs in `tests/maps/test_overtaken_writers.py`. They deliver all of a writer's requests again. The one for Azure runs against Azurite, and is skipped without it.

**Cost.** Four more requests for each `.vrt` or `.zarr` in S3. Without conditional copies, each chunk of a `.zarr` takes four requests in place of one, and passes through the publisher. A writer that is killed just as it begins its uploads leaves them open, without any parts.

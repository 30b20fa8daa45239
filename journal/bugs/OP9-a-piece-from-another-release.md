# OP9. A new client could not fetch a GeoTIFF from older nodes, and did not say why

**Found by** a tester of upgrades.

**How it showed.** `fetch -o map.tif` with 0.6.0 against nodes of 0.5.0 exited with 1: "a piece makes no sense; is the cluster this version?". The error named no release.

**Cause.** The frames in which a node sends a painted piece name no fields, and had changed. Other answers that cannot be read get a note with both releases, and this one did not.

**Fix.** It gets that note. The fetch itself still fails against 0.5.0. To paint in the client instead would take the job's spec, which no request gives, and the guide already has clients and nodes upgraded together. A `.npy` can be fetched.

**Test.** `test_a_piece_that_makes_no_sense_names_both_releases`.

**Cost.** None.

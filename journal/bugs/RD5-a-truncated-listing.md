# RD5. A listing that was cut short was taken for whole

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. A store that has only S3's first ListObjects answers with `IsTruncated` and no continuation token. A pattern over 1,200 files then gave the map of the first 1,000, with exit code 0.

**Cause.** `object_store` looks only for the token, and nothing of ours read `IsTruncated`.

**Fix.** The connector gives such a page a token of our own, which holds the page's last name (`store::markers`). A request with that token is rewritten to name that key as both `marker` and `start-after`, and is signed again. So a store of either version goes on, and every user of a listing is covered, also those that call `object_store` directly. A page that does not advance is an error. An error for every such page would have been simpler, but these stores are in use, and their files are sound.

A listing of over 8 MiB used to pass the connector unread. It is now read like the others.

**Test.** `test_a_listing_that_is_cut_short_is_never_taken_for_whole`, for a pattern and a Zarr, and the unit tests in `markers.rs`.

**Cost.** One search through each page for the tag. Such a store is listed one page after the other, and not in ranges side by side.

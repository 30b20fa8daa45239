# A file on a server without ETags and dates was known by its size alone

A reviewer of the core replaced an uncompressed GeoTIFF on such a server. A repeated command wrote the old map, and a job that ran across the change wrote a mix of the two. Both ended with 0.

**Cause.** `object_store` gives 1970 for a missing date, and the stamp took that for a version.

**Fix.** Such a file is fetched whole, and the hash of its content stands in for its ETag. A file of over 1 GiB is refused, with the remedy, and so is a Zarr.

A date has only whole seconds, so two versions can share one. A file that is known by its date, and was written within the last second, is therefore opened again once that is over. This goes by the reader's clock.

**Tests.** `test_a_file_that_is_replaced_on_a_server_without_etags_is_noticed`, `test_a_zarr_is_read_only_from_a_server_that_names_versions` and `test_a_huge_file_without_any_version_is_refused`.

**Cost.** From such a server, every opening of a file fetches all of it, even for a window.

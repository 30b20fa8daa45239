# F59. A `.zarr` that was protected against writing was replaced

**How it showed.** A map that its user had made read-only, or that was another user's, was refused in every format but `.zarr`. That was replaced, and since it could not be removed, it lay under a hidden name for good.

**Cause.** To rename a folder takes only the right to write beside it, and nothing else was checked.

**Fix.** Such a map is refused before any work.

**Test.** `test_a_map_that_is_protected_against_writing_stays` in `tests/maps/test_users_files.py`.

**Cost.** To replace another user's `.zarr` takes the right to write to it, as it does for a `.tif`.

# F40, F42, F43. More files that an output took with it

**How it showed.** These came from attacking [F29](F29-a-fetch-onto-a-chunk.md) and [S24](S24-a-sidecar-without-its-map.md).
A graph's chunk was a symbolic link, and `fetch` replaced the file that it led to (F40). A job read its pins from a copy of the `.vrt` that it replaced, and so removed the pieces of its own input (F42). A *folder* named `map.tif.ovr` was removed with all that it held (F43).

**Cause.** A result names only a graph's manifest. The pieces of a `.vrt` did not count as part of the output. And anything of a sidecar's name was taken for one.

**Fix.** The targets of linked chunks count as inputs, the pieces of the index at OUT count as output, and a folder is no sidecar.

**Test.** Those that name these IDs in `tests/cluster/test_outputs.py` and `tests/maps/test_users_files.py`.

**Cost.** A graph's folder is listed once for each output.

# F3, K4, N1, F19. An output replaced an input

**How it showed.** OUT could be a file of the job's mosaic, its legend or a held-out scene. With `fetch`, `--upload`, `/vsis3/`, `save` or `rasterize` it could be the input itself. A confidence inside a `.zarr` OUT was reported and then deleted (F19, and the third case of K14).

**Cause.** The check was made by some writers only, against too short a list, by names as they were typed, and in one direction.

**Fix.** `About` carries the names of all the model's files (`raster::Inputs`), so they travel with an upload, a fetch and a result in Python. Every claim of an output checks them, after links and GDAL's spellings are resolved, in both directions. The command adds what only it reads. A job does not keep its legend's name, so weights refuse to replace any file that is a legend. For a graph's chunks, see [F29](F29-a-fetch-onto-a-chunk.md).

**Test.** `tests/maps/test_users_files.py`, `tests/cluster/test_outputs.py`, `tests/python/test_saving.py`.

**Cost.** A mosaic's description has the names of its files once more, compressed, and each claim resolves them.

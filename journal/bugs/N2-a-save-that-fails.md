# N2. A failed `save` destroyed the earlier file

**How it showed.** On a full disk, `save` of weights or of a `.npy` left the first bytes of the file.

**Cause.** Python truncated the file and then wrote it.

**Fix.** `save` and `rasterize` write through `_native.NewFile`, which is the program's own way to publish a plain file.

**Test.** `tests/python/test_saving.py`.

**Cost.** `rasterize` copies its file once.

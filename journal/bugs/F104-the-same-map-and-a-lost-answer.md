# F104. A lost answer failed a command whose map was the same as before

**Who found it.** A tester of the fix for [N57](N57-a-write-without-an-answer.md).

**How it showed.** The answer to the last request of a `.tif`'s upload was lost. `label` exited 1 with `NoSuchUpload`, though the map was right.

**The cause.** The writer looked whether its first try had landed only if the object's ETag had changed. In S3 the same content has the same ETag.

**The fix.** It also looks if the store says that the upload is gone. As before, it must still have its marker, and the object must hold its bytes.

**The test.** The one that names this ID in `tests/maps/test_overtaken_writers.py`.

**The cost.** The map is read back once in that case.

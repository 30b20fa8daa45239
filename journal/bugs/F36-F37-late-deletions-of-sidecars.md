# F36, F37. Late deletions of sidecars

**How it showed.** A writer deletes the old map's `.ovr` and `.msk`. In a store without conditional deletions that request could come late, and delete those of a later map (F36).
On a disk, the writer of a plain file that was frozen just before that step deleted a later file's `.aux.xml` when it woke (F37). `rasterize` also published its own sidecar as a separate writer.

**Cause.** These steps were not fenced.

**Fix.** In such a store, a map with those sidecars is refused before any work. On a disk, the old sidecars leave and the new one comes through a hidden folder of the writer's, which any later writer removes.

**Test.** Those that name these IDs in `tests/maps/test_overtaken_writers.py`.

**Cost.** In Google's store and in Azure, you must remove a map's `.ovr` or `.msk` yourself before the map can be replaced.

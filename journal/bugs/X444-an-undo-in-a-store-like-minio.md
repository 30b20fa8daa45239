# X444. In a store like MinIO, a failed run leaves its first confidence, or an empty file

**Found by** a tester who attacked the fixes of publishing.

**How it shows.** A wrong or broken output after one failed write (promises 44 and 101; outputs.md: "the new one goes if there was none"). The mock store ignores the conditions of deletions, as MinIO does. A map has no confidence, and a run with `--confidence` cannot commit its map. A `sure.zarr` stays beside the old map. The error does not say so, and `seamline versions` does not mend it. A `sure.tif` or `sure.vrt` becomes an object of 0 bytes. The next run replaces either.

**Cause.** A gap in today's "Let anybody undo a confidence whose map never comes", and no regression. For a Zarr, `vacate` is refused, and `undo_orphans` takes that for success, so `give_up` adds no warning. For a file, `Objects::delete` puts a tombstone. A warning and a sentence in outputs.md may be all that is safe.

**What was done.** After the undo, a command looks at what its companions have left. Its error names each that is still there, whatever the reason. A detached job does not, nor a command that was overtaken.

The files stayed. None of these ways to remove them was built:

| Option | Why not |
|---|---|
| Delete without a condition | A deletion that comes late removes a later run's confirmed confidence |
| Put tombstones over a Zarr's metadata | They stay too, and the next install would delete them first, without a condition |
| Refuse a first confidence in such a store | Every confidence is a first one once |

**The fix.** A confidence is now [committed only after its map](../one-commit-for-all-outputs.md), so there is nothing to remove.

**Test.** `test_a_map_without_a_confidence_gets_none_from_a_failed_run`.

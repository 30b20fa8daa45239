# H51. More I/O errors were taken for absence

**How it showed.** Fourteen kinds of input were read with EIO at each of their calls in turn, and then at all calls for each of their paths. Outputs were written with EIO at each call in turn.

| The error was at | What happened |
|---|---|
| A Zarr store's coordinate of classes | The map had no class names, or the store "had changed" |
| A link to a raster, or the search for its sidecars | The sidecars of the wrong folder counted, so the map had another georeference |
| An old map's `.ovr` or `.msk` | It stayed beside the new map, so a viewer would show the old one |
| One look for `graph.json`, or for a file named like the pattern | A right request was called wrong |

By reading, an error could also hide a later writer's file from an earlier one, or make an output that is a link pass for a file.

**The cause.** As for H38: calls such as `is_symlink`, `is_file` and `.ok()`.

**The fix.** Those places go through `access::unless_absent`, which passes on every fault of the storage.

**The tests.** Those that name this ID in `tests/cluster/test_hangs.py`. The two cases that were found by reading have none.

**The cost.** A command fails where it would have been right by luck.

# N73, N74. An xarray's bands were read in another order than the one meant

**Who found it.** A tester of the fix for [N55](N55-the-order-of-a-dataset.md).

**How it showed.** `dataset[["Band3", "Band2", "Band1"]]` was labeled as if its bands were 1, 2, 3 (N73). A DataArray that listed the legend's classes in another order got a map with the wrong names, though the same data as a Dataset got the right ones (N74).

**The cause.** N55 sorted numbered variables wherever their order came from. And a legend names an array's bands by position.

**The fix.** Numbered variables are sorted only if they are in the order of the alphabet, or come from a store. Any other order may have been chosen, and is refused. An xarray is refused if the legend would give one of its bands another name, and has that band's name elsewhere.

**What stays.** A selection from a Dataset that was opened from a Zarr store, or lazily from any file, cannot be told from a store's arbitrary order. Its numbered variables go by their numbers, as [python.md](../../docs/python.md) says. A legend names the bands of a file by position, whatever their descriptions.

**The tests.** Those that name these IDs in `tests/python/test_arrays.py`. The one of a selection from a store is expected to fail, so N73 is partly open.

**The cost.** The caller must stack or reorder such arrays.

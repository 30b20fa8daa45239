# N55. A Dataset's variables were stacked in an arbitrary order

**How it showed.** A tester of the clients opened a Zarr store of `Band1` to `Band12` with xarray. Only 9% of the labels agreed with those that the store's path gave.

**The cause.** The variables were stacked as xarray listed them. For a Zarr store that is the order of the alphabet, or of the directory.

**The fix.** `Band1`, `Band2` and so on, and rioxarray's `band_1` and so on, go by their numbers. Scores whose variables have the names of the classes in `legend=` go in the legend's order. Other variables that come from a Zarr store are refused, as the store's path is.

**What stays.** Any other Dataset is read in the order in which it lists its variables. That includes one that was computed from a store, since arithmetic removes the `encoding` that tells where it came from.

**Why the rest has no fix.** After `.compute().drop_encoding()` a Dataset from a store is `identical` to one that somebody typed with the variables in that order, and the manual of 0.3.0 promises to read the second as it is listed. No rule can refuse one and take the other. Refusing every alphabetical order was considered: it refuses `building, land, road, vegetation, water`, and misses unconsolidated stores, whose order is arbitrary. What can be done is done: the result takes its classes' names from the variables, so each pixel has the right class by name, and only the codes follow the listing. A test in `tests/python/test_deceptive_arrays.py` shows both.

**The tests.** `test_a_dataset_of_numbered_bands_gives_the_answer_of_its_file` and the next in `tests/python/test_arrays.py`.

**The cost.** Such variables from a store must be stacked by the caller, or be named by a legend that is a dict or a local file.

**Settled as a limit.** [Declaring against guessing](../declaring-against-guessing.md) has the decision.

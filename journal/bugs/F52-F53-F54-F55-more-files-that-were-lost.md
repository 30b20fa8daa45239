# F52, F53, F54, F55. More of a user's files that a writer destroyed

These are variants of [F3](F3-K4-N1-F19-an-output-that-is-an-input.md) and [F4](F4-the-users-arrays-in-our-zarr.md).

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| F52 | `audit -o model/scores.npy` replaced the model | It was the one command that did not compare its output with its inputs | It does |
| F53 | OUT was the input, through a second mount of its folder, as in a container | Only paths without links were compared | Equal names in one folder are one file, by that folder's device and number |
| F54 | An array that was added to a `.zarr` just before its replacement was deleted | The last look came before the exchange of the folders | The old folder is looked at again once it is out of the way, and is put back unless it is all ours |
| F55 | A `Graph.save` that failed left neither graph | It wrote in place | It writes both files aside, and renames them |

**Tests.** Those that name these IDs in `tests/cluster/test_audit.py`, `tests/maps/test_users_files.py` and `tests/python/test_saving.py`.

**Cost.** None.

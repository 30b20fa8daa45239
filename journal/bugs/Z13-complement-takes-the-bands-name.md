# Z13: `concat([1 - p, p])` refuses the right legend and takes the wrong one

Wrong answer, and sound input refused. Promises 122 and 289. **Caused by the fix 8bac5110:** as a Zarr, the programs of 781373ca and dbc47c72 take the right legend. It was found by a tester of inputs.

**Steps.** Open one band of probabilities that is called water with rioxarray. Make two classes in the usual way, `xarray.concat([1 - p, p], "band")`. Label that with the legend land, water.

It is refused: `its bands are ["water", ""] ... list the classes in the order of the bands`. The legend water, land, which that advises, is taken, and calls all the land water. This is I3 again. Also, `1 - p` alone now gets the classes "not water" and "water" the wrong way round, where it had no names.

**Cause.** `selected` in `crates/raster/src/read/conventions/names.rs` now reads a single `long_name`, and with the band numbers 1, 1 gives it to the first band. But xarray keeps attributes through arithmetic, so both parts have that name.

**Likeliest fix.** If a band's number comes twice, give its name to neither place.

**Test.** In `tests/python/test_near_misses.py`.

The same function misnames a Zarr whose bands were numbered from 0 and then cut: `assign_coords(band=[0, 1, 2]).isel(band=[1, 2])` of water, trees, town gives a map of water and trees. Both earlier programs gave it no names. This has no test.

**Fixed.** A single `long_name` names none of several bands. The first try let it name no band at all, and the test of every door caught that. So `1 - p` alone, and the Zarr whose bands were numbered from 0, are **still open**.

**Why the rest is hard.** Bands that were numbered from 0 and cut to 1, 2 have the same attributes and coordinates as the first two bands of a file. So has band 1 of one file joined to band 2 of another, and `1 - p` has those of `p * 1`. Only the values differ, and any values may be sound. The one rule that would end all three is that `long_name` names no class. It was not taken, since a file and its xarray would then give maps with different names, which the test of every door forbids.

**That argument missed two traces.** Renumbering and joining keep the encoding that names the file. So the middle of each band is now compared with that file, and a band whose ranks do not follow it loses its name. And arithmetic drops the encoding, so one band without any no longer names a class. A legend must still agree with its `long_name`. The costs are one more read of 64 x 64 pixels, and that `p / 255` gives a map without names.

**Still open.** Renumbering followed by arithmetic, or any of the three once it is saved, leaves no trace. `test_nor_do_they_after_arithmetic` is expected to fail.

**Undone.** The comparison with the file's values [took sound bands' names away](X481-sound-bands-lose-their-names.md). Only the rule for a single band is left.

**Renumbering, by equality.** If every band equals exactly one band of its file in the middle 64 x 64 pixels, and the file still has those names, the bands get their true numbers back. No name is ever taken away, so filtered bands keep theirs. The test is `tests/python/test_stale_band_names.py`. It costs that one read. And whoever mends a misnamed file by permuting the values under `copy(data=...)` now sees the names move too, since that array is identical to a renumbered one.

**Still open.** A band that was joined from another file equals none of the first file's, and neither does a sound band that was edited in place. Renumbering also passes after arithmetic or saving, and if the middle is flat or has no data.

**Settled.** Some bands of a file name classes only while they equal the file's, which mends both tests. A band that replaces one of a whole file stays a limit. [Declaring against guessing](../declaring-against-guessing.md) has the decision.

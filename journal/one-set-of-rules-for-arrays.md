# One set of rules for arrays and stores
<!-- Data in and out: Who decides what an xarray means -->

Python had its own copy of the rules for axes, nodata, scales, CRSs and transforms. Twenty pages in `bugs/` are about xarrays, and most fixes had to be made twice.
Now `_metadata.py` gathers what an array says, and the engine's `conventions` reads it. A lazy array is copied into a Zarr group with the same attributes and coordinates.
To store only the conclusions would have been shorter, but would lose the doubts that the engine judges by the raster's role.

We expected to save 200 lines. `_arrays.py` fell from 459 to 76, but with `_lazy.py` and the four new modules the total rose from about 610 to 800.
The rules were the smaller part. Most of the code deals with what only Python can know, and it has five new checks.

| Habit | Options | Chosen |
|---|---|---|
| Opening with masking, where nodata is 0 or a byte: 99% of a sure network's pixels became holes | A note in the manual; refusing; the file's rule | The file's rule while `encoding` still tells it. After arithmetic, a refusal if most pixels are masked in only some bands, or if probabilities lack nothing without those |
| `to_dataarray` drops nodata | Guessing the value; refusing any pixel with a usual one | Refusing an area of 4 x 4 samples with one usual value in every band. Black specks and white clouds pass. Probabilities of 0 are holes anyway |
| Arithmetic on a store's variables hides that their order is the store's | Dask's layer names, which a loaded array lacks; always demanding a legend, which breaks sound programs | Refusing three or more classes in alphabetical order, unless they are counted or a legend names them. One chosen order of three in six is refused needlessly, and one of five in 120 |
| Numbered variables out of order | Guessing whether a store shuffled them | Refusing all but the numeric and the alphabetical order |
| A slice without coordinates keeps the whole's transform | Ignoring such transforms, which unplaces sound arrays | Refusing a view of a larger array. A copy or a lazy slice cannot be told |

The engine takes dimensions with unknown names by position, which is safe in a file but not after arithmetic. Python needs no list of names to refuse those: it asks again with the dimensions reversed, and the answer must be the same.

The rules for a store's order and for slices [were replaced later](what-an-xarray-forgets.md).

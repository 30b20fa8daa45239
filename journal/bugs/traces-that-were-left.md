# Which of N55, Q4, Q5 and V12 leave a trace

A fixer who had not written the arguments checked them. For each mistake we built its sound twin, and compared values, coordinates, attributes and encodings. `test_each_array_that_is_misread_is_identical_to_a_sound_one` keeps those pairs.

| Mistake | Verdict |
|---|---|
| [N55](N55-the-order-of-a-dataset.md): a Dataset in a store's order | No trace. It is identical to one that was typed so |
| Q4: a copied slice without coordinates | No trace. It is identical to a whole array with that transform |
| Q5: a mask after `astype`, in memory | No trace. It is identical to the array of a file without a mask |
| The same under Dask | **A trace:** the graph still reads the file. It is refused if it reads nothing else, and has neither a `where` nor a nodata value |
| Q5: a scale after `to_dataarray` | **A trace** if the dimension is called `variable`, or the bands have GDAL's names. Whole logits are then refused however close they are. With other names it is identical to a typed array |
| [V12](V12-degrees-as-pixels.md): degrees on a bare array | **A trace:** all coordinates are possible degrees, and some lie off the corners and centres of pixels. The size of a feature had proved nothing, and no longer counts. A box of whole degrees is a box of pixels |

**Cost.** A plain GeoJSON file that is drawn freehand in the first 90 rows and 360 columns of a bare array needs `trust_input`. So does such a stack whose logits are truly whole.

The tests are in `tests/python/test_mistakes_without_a_trace.py`.

**Settled.** Q4 and the dropped scale of Q5 are mended: such arrays must state their shape or their scale. The others stay limits. [Declaring against guessing](../declaring-against-guessing.md) has the decision.

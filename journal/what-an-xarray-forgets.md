# What an xarray forgets
<!-- Data in and out: Which mistakes in an xarray can be told from a sound input, and which cannot -->

Four habits still gave a wrong map in silence after [the first rules](one-set-of-rules-for-arrays.md): a lazy or copied slice without coordinates, a scale that `to_dataarray` dropped, arithmetic on a store's variables, and several sigmoids as `predict`'s logits.
We had written that the first three leave no trace. That was a wrong guess. With xarray 2026.9, these survive:

| Trace | After `* 2` | After `np.log`, `astype` or `where` | After loading |
|---|---|---|---|
| A variable's `encoding` | No | No | Yes |
| The Dataset's `encoding["source"]` | Yes | No | Yes |
| The coordinates' `encoding` | Yes | Yes | Yes |
| The stored array, in Dask's graph | Yes | Yes | No |

`_ancestry.py` follows them. The last is not public API, so the tests would show a release that hides it, and the check would then find nothing.

## The order of variables

| Option | Misses | Refuses needlessly |
|---|---|---|
| Always demand a legend | Nothing | Every Dataset that the manual shows |
| Three or more classes in alphabetical order (6ca7a83b) | Two classes, images, `Grid`s, and all unconsolidated stores | Any Dataset built from a sorted list of classes, which is how scikit-learn and torchvision keep them |
| Any Dataset with a trace of a store | Those without one | `store[["red", "green", "blue"]] / 10000` |
| **Ask the store how it lists those names** | Those without a trace | An order chosen from an unconsolidated store, or one that equals the store's |

"One in 120 with five classes" had counted orders as equally likely. People sort.
A loaded Dataset whose store cannot be asked is refused if its names are sorted and its source or its coordinates are a store's. Counted names in order, such as B02, B03 and B04, always pass.
A scene's order does not matter, since the weights record its names.

## Slices
This rule and the next were later replaced by [a declaration](declaring-against-guessing.md).

To refuse every transform that neither coordinates nor a stated shape confirm would close the kind. It would also refuse whole arrays with only a `proj:transform`, which the manual allows.
So a slice is refused if its file, its lazy source or its memory is larger. A file also shows that a slice has been given a transform of its own, or is the first corner, and both now pass. So does a view's first corner.
On the way we found a sibling in the engine: coordinates 0, 1, 2, ... beside a transform were ignored, but once sliced they put the map 24 m from the origin of its UTM zone. That is refused too.

## A dropped scale
Probabilities and guides are normalised, so a scale that all bands share changes nothing there. Logits a hundred times too great undo the smoothing.
To refuse all whole logits that were stacked would refuse votes and rounded logits. They are refused if the best class's median lead is above 32 nats, and varies.
In 64 chips and scenes of the Dubai network that lead was 0.5 to 6.1. So a dropped scale of 1/100 or less would be refused in all 64, one of 1/16 in 27, and one of 1/10 in 9.

## Several sigmoids
We removed a condition: several bands no longer need to add up to be suspect. Logits that never leave the range from 0 to 1 are refused, as one band was. None of those 64 cases stays within it.

## What has no fix
Each of these is the very same object as a sound input, in values, order, attributes and encodings. A rule gives both the same answer, so it misreads the one or refuses the other.
`test_some_mistakes_are_the_very_same_as_a_sound_input_and_are_treated_alike` builds each pair.

| Mistake | Its sound twin |
|---|---|
| A copied slice without coordinates, a stated shape or a file | A chip with those values at the whole's corner |
| A stack whose scale was dropped, if it is an image or its logits are plausible | The stack of a Dataset that never had one |
| `np.log` of a loaded store that is unconsolidated or has no coordinates | A Dataset that was built in that order |

Likewise, `to_dataarray` on a store's Dataset fixes the order that it has then. That is how the manual told people to choose one.

## What is refused, and what to do
Some operations lose a part of an array's meaning. These are refused, and `trust_input=True` overrules the first five:

| What you have | Do this |
|---|---|
| Scaled values that still have a `scale_factor` | Delete that attribute |
| Areas of a nodata value, or whole logits, whose attributes `to_dataarray` has dropped | Give the `Dataset` itself |
| A nodata value that was masked band by band, and then computed with | Open the file without masking |
| An array with a transform, but no coordinates | Give it coordinates, or state its `proj:shape` |
| Variables computed from a Zarr store, in an order that it may have given them | Name them in `legend=`, or stack them with `xarray.concat` |
| Variables straight from a Zarr store, or numbered ones out of order | The same |
| An array that has lost its file's mask, or whose bands differ in scale | Give the file's path |
| Arrays whose coordinates differ | Align them, as with `reindex_like` |

# Declaring against guessing
<!-- Data in and out: Which doubtful inputs must state what they are, and which mistakes stay limits -->

Rules that infer an input's meaning from its values, its strides or Dask's graph bred 75 of 364 bugs. Each closer guess mended one wrong answer and refused some sound input. Five known issues rested on such guesses, and in each the mistake is the very same object as a sound input. So no rule can separate the two, and the only question is who pays.

**The rule.** If the sound twin is rare, it must state the missing fact, and the guess is deleted. If the twin is an ordinary input, the mistake stays a limit, since every user would otherwise pay for it. How rare a twin is was our judgement. We had no figures on that.

| Mistake | Its sound twin | Decision | Deleted |
|---|---|---|---|
| Q4: a slice without coordinates keeps the whole's transform | An xarray that has a transform and no coordinates. Rare, since rioxarray, stackstac and odc give coordinates | It states `proj:shape`, unless it is the whole of its file | 38 lines: the search of strides and of the shapes in Dask's graph, and the comparison of a corner with its file |
| Q5: `to_dataarray` drops the scale of logits | Whole logits with named bands. Rare | They state `scale_factor`, even if it is 1. A hard map is as good at any scale, and passes | 8 lines: the threshold of 32 nats, and the test of the dimension's name |
| Z13: bands that were cut and renumbered, or joined, keep old names | Some bands of a file after arithmetic. Ordinary, but it loses only its names | They name classes only while they equal the file's. A legend must still agree with them | Nothing |
| [X501](bugs/X501-a-resampled-flag-passes-for-an-object.md): a resampled flag in percent | A small object on unsure ground in bytes. Rare | It states its scale | The tests for touching bytes and for a smooth passage through 100 |
| [Bands that are no classes](bugs/I601-bands-that-are-no-classes.md) | Hardly any | `--bands` states the classes | One of the two refusals of an alpha band |
| Z13: a band of another file replaces one of a whole file | A file with one band edited in place, or its softmax | A limit | |
| Q5: `astype` drops a file's mask | `open_rasterio(path).astype("f4")` of any file without a mask | A limit | |
| N55: a Dataset has its store's order | A Dataset that was built from scikit-learn's sorted `classes_`. The map names its classes rightly in either case | A limit | |
| V12: a box of whole degrees on a bare array | A box of pixels in a chip, which the manual describes | At first a limit. Since 0.7.0 it states `--trust-input`, as only a box in the first 90 rows is in doubt | The test for whole and half numbers |

## What we expected, and did not do
The review of the design expected `_ancestry.py`, `_stale.py` and `_sources.py` to go whole. Most of them stays, because no declaration replaces it.

- **The order of a Dataset.** To demand it of every Dataset with a trace of Zarr refuses `store[["red", "green", "blue"]].astype("f4") / 10000`, which the manual advises. To demand it only of sorted ones lets the arbitrary order of an unconsolidated store through, which is refused today. Only Dask's graph tells the two apart, so that search stays.
- **The mask under Dask.** Its search refuses a true mistake. Deleting it would bring a wrong answer back, and no ordinary input would gain.
- **Names.** To let `long_name` name no class would end Z13. But a file and its xarray would then give maps with different names.
- **One band of bytes.** To demand a scale always would end X501 and Z14. But a probability as a byte is the commonest form of two classes. So Z14 stays open: a huge band whose sample misses the class must state its scale.

For 0.7.0 we tried the declaration for N55 again: any Dataset of named scores needed a legend with those names. That refused 30 sound cases in ten of our own tests, nearly all of them Datasets that were typed in a chosen order. The mistake moves only the codes, and each pixel keeps its class by name. So it was not kept.

These guesses are frozen. A new mistake of their kind gets a declaration or a line among the limits, and no closer guess.

## Cost
Twenty-five cases of our own tests had a transform without coordinates, and now state their shape. A sound array of that kind needs one more attribute, and so do whole logits in a stack.

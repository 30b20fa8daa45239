# Deceptive and unusual inputs
<!-- Checking and measuring: Whether the readers were mended for each kind of fault, or only for the reported files -->

**The problem.** 0.4.0 mends some thirty silent misreads, many by refusing values for how they look. Such a fix can fit just the reported file, and it can refuse sound ones.

**The method.** Somebody who had not seen the fixes wrote 537 cases, from the reports and from what GDAL and xarray do. A deceptive one must give its own map or exit with 2, and a sound one may not be refused.
One judge, in `tools/specimens.py`, looks each pixel up by its place on the ground, so a case states only its input and what that means. Most arrays run four ways: in memory, lazy, and as both versions of Zarr.

| Inputs | Cases | Failed on 0.3.0 | Failed at first sight of the fixes |
|---|---|---|---|
| Deceptive files | 92, then 91 | 64, of which one was a wrong test | 8 |
| Unusual files | 78 | 4 | 2 |
| Arrays | 277 | Not run | 6 |
| Networks, and `predict`'s stores | 27 | Not run | 7 |
| Scenes, and features under weights | 63 | 33, of which 12 need `learn --scores` | 6 |

So the fixes were general: 29 cases failed, of which 26 were misreads and 3 refusals. An early run also caught a fix that made a new wrong answer. Heeding `valid_range` turned the logarithm
of an array into a map of holes, because xarray keeps attributes through arithmetic.

**What was missed** lay one step from a reported case: few bits beside percent, byte strings beside names, a network that returns percent or labels beside one that returns a softmax,
and a *part* of a mosaic in other units beside the whole. Two of the refusals judged a whole by its part, once by a `--window` and once by `predict`'s first window.

**Five cases were dropped or changed instead of being mended,** since a sound input looks the same. The first four still gave a map with exit code 0. The first two were [later narrowed](bugs/percent-labels-and-collars.md).

| Input | Its sound twin |
|---|---|
| Logits with an undeclared collar of 0, as plain `gdalwarp` leaves it. The collar gets a class | A flat area, such as a cloud. GDAL sees data there too |
| A map of classes without a palette, given as one band of probabilities | A rare class whose bytes are all low |
| Features at a tenth of their scale, under weights that were learned without `--scores` | Open water, or deep shadow |
| Coordinates of corners after `[::2]`, which lie half a source pixel off | Centres after `coarsen`. rioxarray does the same |
| A rare class whose bytes reach only 1, which is refused | A mask of 0 and 1 |

**One came back.** A Dataset from a store that has lost every trace of it, by `.compute().drop_encoding()`, was at first refused for its alphabetical order. That refused sound Datasets too, so a766919b reads it as it stands. Its test is expected to fail (N55).

**On real data.** Weights were learned on crops of 600 pixels from two scenes of Dubai, and used on four others, two of them also darker, washed out, and with red and blue swapped. None was refused.
With `--scores` they lost at most 0.8 points of accuracy to the network, and the confidence found mistakes with an area under the ROC curve of 0.72 to 0.92.
Weights on plain RGB reached only 0.45 to 0.80, mostly about 0.5, and a washed-out scene fell from an accuracy of 0.59 to 0.23 without being refused.

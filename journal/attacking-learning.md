# Attacking the fixes of learning and the Python package
<!-- Many bugs at once -->

Somebody who did not write the fixes of N3 to N24 tried to break them.

## What broke

- [N27](bugs/N27-a-small-correction.md): on large scenes a warm start still ignored the correction of a rare class, or of a small part of a class.
- [N26](bugs/N26-scaled-twice-or-not-at-all.md): an xarray that was scaled by hand was scaled again, and one that was split into a `Dataset` was not scaled.
- [N28](bugs/N28-a-blank-probe.md): `predict` could check the network on a window without data.
- [N29](bugs/N29-converged-after-a-bad-step.md): recovering from a bad step passed for convergence.

## What held

- The 47 cases that first showed the bugs.
- 252 small sets of scenes, with 11 kinds of change between two nights, among them partial corrections, another objective, and edges that were zeroed or multiplied by 6. Three warm starts fell behind the fresh ones, and N27 and N29 mend two.
  The third reaches the same objective, and is 2.1 points less accurate. The loss is not convex.
- 26 graphs and 21 sets with `--learn-penalty`, whose smoothness changed between the nights. All their reports passed `tools/check.py`.
- About 20 kinds of array as the model, 13 as pins and 10 in a `Scene`, apart from N26. Each gave its file's answer or was refused.
- The tests of the nightly run, the forked worker, corrected graphs, the stronger prior, the ONNX file and the seven nights all fail at 80336a2.

## The changed tests

| Test | Verdict |
|---|---|
| `test_predict.py`, with a random network | As strict. The new network still gives other bytes each time, so a rewritten chunk would show, and the calls are counted exactly |
| `test_divergence_stops_the_job_and_writes_nothing` | As strict: the same three demands. Its old input has a test of its own |
| `tools/check.py` | Stricter, since converged jobs were exempt. One whose best round had unsettled beliefs returns a round that is within the tolerance of that one |
| `tools/score.py` | The same figures for any map without holes. A hole is still a miss |

## Two judgements

**N25 stays open.** What a function gives in a window shows only by running it there, so the only complete check is to make every stored window again, and then nothing is resumed.
A digest of its code would miss weights that it loads, and would refuse the same network in another wrapper.

**The lower boundary F of [N4 and N19](bugs/N4-N19-training-keeps-its-regularisation.md).** Fitting the prior afresh did not cure N4: nights still swung between 0.50 and 0.72. So a change to the objective was needed.
By that page's table, the norm alone brings most of the cure, and the decay adds up to 4 points on crops and nothing on whole scenes. Which of the two cost the boundary F was not measured, and only the test scenes show the loss. So both stay: to choose now would be to tune on those.

## A second attack: N25 to N29, and M35

**What broke.**

- [N31](bugs/N31-what-a-network-refers-to.md): of 22 odd objects that a network might refer to, five crashed `predict`, two were copied whole, and one was iterated to its end.
- [N32](bugs/N32-a-blank-probe-with-holes.md): a blank window with a hole passed for one that varies.
- [N30](bugs/N30-a-smaller-correction.md): the small corrections that N27 could miss do get missed. The limit is now about 0.1% of the annotations, and the rest is open.
- [N34](bugs/N34-values-that-look-stored.md): the two kinds of xarray that N26 left were scaled twice, and are now refused.
- [M50](bugs/M50-features-of-a-whole-tile.md): since M35, the marginals of learned weights could take more than `--memory`.

**What held.**

- M35, on 487 random rows against exact answers: learned weights, byte and float probabilities, logits, one band and folders, with pins, holes, windows and penalty tables. No bound was false, and no belief was off by 0.02.
  Another 13 were refused with a reason: 11 for pins against very strong edges, and two for weights with huge edges. Learned weights also give the same bits alone, on a cluster and as an upload.
- Learned scores are computed in 32-bit floats, and the bound is of those. In 4 cases of 200 it was up to 1.4e-7 below a log Z from the same weights in doubles. With numbers whose products are exact, it never was.
- M35's floats raise the least memory for a raster of 5 classes from 34 to 37 MiB, and for 180 classes from 49 to 56 MiB, on one thread. Only a job within that margin is newly refused.
- N29, on 8 small sets, which is few. With a fifth of the tolerance and up to 100 rounds, six ended less than one tolerance lower, and two ended 1.2 and 2 tolerances lower.
  On the same sets, the rule of N30 set aside no warm start that was kept before.

**N25's argument is right, but claimed too much.** No check short of making every window again is complete. Yet the case that its test showed, two plain `lambda`s, could be told apart, and now is.
That test passes unchanged, and the one that is expected to fail now loads its weights from a file.

## A third attack: N25, N30 to N34, and twenty nights

**What broke.** [N30](bugs/N30-a-smaller-correction.md) could not be cured by any score, so a warm start now needs the same problem. Twenty nights on another set of crops lost 4.8 points ([N40](bugs/N40-a-little-more-training-every-night.md)).
Other kinds of array lost their masks, fill values or coordinates ([N35](bugs/N35-masks-on-the-way-to-numpy.md), [N36](bugs/N36-every-value-for-no-data.md), [N38](bugs/N38-a-result-as-an-argument.md)), and see [N37](bugs/N37-saving-a-graph.md) and [N39](bugs/N39-weights-beside-a-model.md).

**Twenty warm nights, after those fixes.** Each set is a crop of 64 pixels from each of Dubai's 8 learning scenes, and is scored on rows and columns 100 to 260 of them. Every night started warm, and converged.

| The crops' first row and column | Fresh | Every night | Rounds, fresh and warm |
|---|---|---|---|
| 20 | 0.8009 | 0.8009 | 23, 9 |
| 300 | 0.7653 | 0.7653 | 22, 9 |
| 420 | 0.8299 | 0.8299 | 24, 13 |

**What held.**

- N34, on 8 kinds of file, each opened in two ways and put through 31 operations of xarray and rioxarray. Slices, clips, chunks and copies were never refused. Under a whole scale or in a scaled file of floats, `astype`, `where`, `reproject` and moved coordinates can be, as its cost says.
  Arithmetic on values that have not been decoded is taken as the array states it, so it spoils a fill value.
- N31: 11 of 12 kinds of network have the same digests in two processes. One with long doubles does not, and so resumes only after a full check.
- 110 small sets of scenes and graphs, with both objectives: a warm start from converged weights had the same accuracy and objective. Five took more rounds than the fresh job.
- The changes to `test_predict.py` for N25, N31 and N32 only add cases and remove one mark of a known bug, so the tests are as strict as before.

## A fourth attack: N25, N30 and N35 to N40

**What broke.** Fetched weights differed from the job's own ([N43](bugs/N43-fetched-weights-never-converged.md)). Weights were kept as converged under another prior ([N41](bugs/N41-converged-for-another-objective.md)), and were set aside in silence ([N42](bugs/N42-set-aside-in-silence.md)).

**What held.**

- The digest changes with one pixel of the features or the guide, and with one that has no data. It is the same for `.npy`, GeoTIFF, NumPy and Dask, for other tiles and shards of scenes, and for another order of the classes and of a group's.
- 45 sets of scenes and graphs, with up to 180 classes and both objectives. All 41 that converged were kept by a warm start, which converged too. Its estimate of the objective was at most 0.013 higher, and at most 0.025 lower.
- Warm starts on four nodes, with the leader killed or all of them: the reports and the weights of one process, both where those are kept and where they are trained further, and on a graph.
- Planning's extra read goes through the raster cache, one window at a time. Planning took 5 to 65% more processor time, on one thread, and up to 37 MB more of a large allowance, or 5 MB more under `--memory 64MiB`. It has no progress bar, only the reminder after 25 s.
- 1,200 xarrays: 12 kinds of file, opened in four ways, and put through the operations of xarray and rioxarray. N36 refused none. The only refusals were those of [N34](bugs/N34-values-that-look-stored.md), for scaled floats and a whole scale.
  `rio.reproject(nodata=...)` can fill the holes with the new value and still state the old one. Such an array is read as it states.

**What was left.** A warm start is set aside, which costs only time, if the default objective is spelt out on one night only, or if a graph gets another `--tile`. After a change in the legend's order it can be too, since the hidden units depend on that order.
With four windows, a pixel 49 to 56 rows from an annotation can be left out of the digest, though it is in the widest window of an unlabeled pixel that takes part in inference.

**The changed tests** are all stricter. The two that lost their mark of a known bug are otherwise unchanged, the two in `test_coded_arrays.py` only gained cases, and N25 keeps an expected failure for what stays open.
All those cases and the new tests fail with the earlier code, except the one of edges at their limit, which guards against a draft of N40.

## A fifth attack: N25, N41 to N43, and new variants of N1 to N19

**What broke.** Masks on single bands made holes ([N44](bugs/N44-a-mask-on-each-band.md)), and a network's output lost its own through GDAL ([N45](bugs/N45-a-networks-output-through-gdal.md)).
N10, N18 and N15 each had a sibling: [N46](bugs/N46-a-legend-for-weights-without-one.md), [N47](bugs/N47-a-night-that-was-removed.md) and [N48](bugs/N48-a-code-that-was-not-declared.md). N25 was [tried again](bugs/N7-N25-another-networks-output.md), and stays open.

**What held.**

- N41 and N42, on 35 pairs of nights: legends that were reordered, swapped or extended, class weights, groups, penalties, edited weights, and other sweeps, lags and tiles. Each warm start was within 0.2 points of the fresh job, or was set aside with the warning.
  The warning also comes with `--cluster`, `--detach`, `--upload`, `--dry-run` and `Client.submit`.
- N43, on three nodes, with 10 jobs on scenes and graphs, converged and not. The published file, `fetch`, `Job.result`, `Job.fetch` and an attached run all gave one process's bytes. Weights of a running or a cancelled job never said `converged`.
- `predict` refused each of 12 changes to its image: a VRT or its source, an `.aux.xml`, a `.msk`, a world file, and a Zarr array's chunks or attributes.
- N11, on 48 sets with holes of three kinds, groups, wide codes and four types of annotations: `--validate`, `evaluate` and a few lines of NumPy gave the same accuracy and mean IoU.
- N17: a forked worker can use a cluster that its parent has used.
- N4 and N19: on new sets of crops, 20 warm nights each had the fresh run's accuracy. `benches/learning_maps.py network` gave every figure of its table again. That was before N48, which cannot touch features as small as those.

## A sixth attack: N44 to N48, and K47

**What broke.** The fix of N44 gave [wrong classes](bugs/N49-values-under-a-mask.md) and [refused ordinary images](bugs/N50-ordinary-masked-images.md), so it is undone. That of N45 failed on [a `nodata` that is no number](bugs/N51-a-nodata-that-is-no-number.md).

**What held.**

- N45, on a network's output with and without holes, opened in 12 ways. As bytes it has its path's labels. As floats from 0 to 255 it is refused, since those are no probabilities. After arithmetic it has lost its holes, as the page's cost implies.
- N48, on 14 kinds of band: skewed, mostly zero, saturated, categorical, constant or infinite, and with a code that marks a class or fills 90% of a band. Twelve gave an accuracy of at least 0.98.
  The other two are single bands with the values 0, 1 and 1000, or 0, 2019 and 2020, which the fix does not touch. Their accuracies were 0.94 and 0.75.
- N46, N47 and K47, by reading and by their tests. N46 refuses only a legend whose codes are exactly 0, 1 and so on in another order. None of the new tests depends on timing or on an unseeded draw.

**What was left.** By reading, a publisher tries three times, so a mosaic's output is given up if the node's memory for opening files stays taken for about 8 s. The job then says why, and its result can still be fetched. That became [F79](bugs/F79-a-busy-node-gave-up-an-output.md).

## A review of the undoing of N44

Somebody who wrote neither change has judged it by the documents of 80336a2. **It was right to undo the fix, and to replace its tests.**

- The Python guide of that commit says: "A pixel with NaN, a mask or the xarray's `_FillValue` has no data". The raster guide says that NaN in any band is enough. N44's two tests demanded the opposite, namely that a masked value be read, or the array refused. So those tests were wrong.
- Nothing at that commit promises that a masked array gives its file's answer. The rule that a nodata value of 0 counts only in all bands is about that value, and not about NaN or masks. The sentence that now has an exception came later, with N8, so no promise of 80336a2 has become weaker.
- The new tests are as strict. They demand exact counts of holes and equal digests, on more types and nodata values. All six cases of N49 and N50 fail with N44's code, and pass without it. The third new test is N51's.
- The old tests also tried `learn` and `predict`, and the new ones do not. In a run by hand with four pairs of type and nodata value, both treated each masked xarray as they treat the array with NaN. `learn` still refuses a NumPy array with a mask, as it did at 80336a2.

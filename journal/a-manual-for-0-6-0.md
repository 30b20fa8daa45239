# A manual for 0.6.0
<!-- For its users: How to make the manual shorter and easier to read at once, and where the fine print went -->

**The problem.** [The last shortening](a-shorter-manual.md) left 25,000 words. Each fix then added a sentence about its own case, and with four new guides the manual had 34,660 by 26d8a21e, against a limit of 30,000. Readers also found it compressed: pronouns stood for whole cases, and a guide's main path was hidden among its exceptions. All counts are those of `cat README.md docs/*.md | wc -w`.

| Option | Why, or why not |
|---|---|
| Tighten the sentences | They were too tight already |
| Shorten the generated reference of the commands | It already describes each flag once. Its lists of repeated flags have under 300 words |
| Merge pages | It saves only their introductions, and mixes guides with reference |
| **Keep what a user can act on, and spell that out** | Chosen |

A sentence left if it explained a mechanism, gave a threshold that nobody can set, or described a refusal whose message says the same at the moment when it matters. The promises in `tools/promise_check` were not touched, and hold whether or not a page spells them out.

| Pages | Before | After |
|---|---|---|
| Guides to making maps | 9,474 | 7,416 |
| Guides to clusters | 6,151 | 4,883 |
| Reference of rasters, outputs, HTTP and limits | 7,483 | 5,581 |

**What the reading found.**

- The wire format had risen to 9, and no entry of the changelog said so. The page on upgrades implied that a cluster of 0.5.0 could be upgraded one node at a time.
- "With every voter back, the cluster always resumes by itself" was false for a cluster with a store whose voters all return on old copies of their disks.
- The page on the method still sent every penalty table to the slow kernel.
- To remove `.seamline` was said to lose only versions and owners, but it also loses the proof that an update needs.

## What left the manual, and still held

### When weights have settled
They have settled if the gradient is within the tolerance. They also have if the last 6 rounds (or two lags, if that is more) have gained less than a quarter of the tolerance, none of the last 6 was worse by five times the tolerance, and the gradient promises no more than the whole objective. A converged job writes its last weights if inference still disagreed at its least objective.

From 1.6 million annotated pixels on (400,000 with more than 32 classes), the tiles take turns and keep nothing, unless the job has `--turns 1`, `--learn-penalty` or a tolerance under 0.002. Only rounds 64, 129, 194 and so on then count. The weights have settled there if the gradient promises less than half the tolerance, or the last 65 rounds have gained less than a quarter. From round 129 on, they also have if the gradient is within its standard error among the turns, and from round 194 on if the gain is less than the tolerance.

### Learning
- Without turns, training keeps 4 bytes for each pixel and class, or 8 under a tolerance of 0.002. A sample is drawn in squares of 128 pixels. With `--scores`, rarer classes get up to 0.75 nats if that raises the mean IoU, and half of that on unfamiliar ground.
- A warm start moves the weights in proportion to the share of the annotations that is new, and reports the objective of the changed squares. It starts afresh if the weights miss a quarter of the corrected pixels, are sure and wrong about most of the new ones, or find those unfamiliar.
- Ground is also unfamiliar where the guide has no data, or is 0 in all bands although no annotated ground was. Without `--scores`, the confidence is never above the label's mean probability within about 16 pixels, and an image that is inverted, washed out or much too dark is refused. Such weights, if they lack a class, take features with a band for each class only with `--trust-input`. So do a graph's weights, if its own scores often favour the label that they lack.
- In the nightly run, a class with a new name counts as a change, unless last night's weights find it in the held-out annotations.
- On a region graph, strengths are linear in the regions' features and never negative, and a wild feature such as -9999 counts as a value just beyond the real ones. The guide's example labels 82.7% of the held-out parcels rightly, against 42.0% without the regions.
- On Dubai, `label --guide` alone has an accuracy of 0.762 and a mean IoU of 0.595. GDAL's sieve has 0.759 and 0.588, with 112 patches a megapixel. `benches/learning_maps.py network` and `benches/boosted_trees.py` repeat the README's table. `--previous` took false change from 4.8% of the pixels to 0.9%, and found 81% of planted change against 88% (`benches/two_dates.py`).

### Solving
- The default tile is 512 if the model has fractions and more than 2³⁰ pixels, or 2²⁶ with up to 32 classes.
- A pixel that a pin or `--previous` fills has logits of 0 and no edges, or under `never_beside` edges of the likeness 1/32. Its earlier class is put 1 nat ahead of all others. Its confidence is 1 under a pin, and otherwise what the biases alone give. The change cost is no part of any confidence.
- Hidden units are rounded to 16 bits, and with over 32 classes the filter's scores to 255ths of each pixel's best. Rounding adds more than 0.025% to the gap only if the scores differ by less than a thousandth of the smoothing. A logit such as 1e30 is refused, and so is an edge that leaves too little range for the others.
- An update keeps its parent's scale of contrast and its rounding. It also wakes the worst tiles of a parent that `--max-rounds` stopped, and under `--min-area` a tile with a patch that the edit has left too small. A proof takes about an eighth of the room of a compressed map. A `.zarr` that is kept without its chunks opens only once it is restored.
- Marginals finish in round 1 with the default `--row-share`, tiles of at least 64 pixels and a tolerance of at least 0.0005. They are `stalled` if in 100 rounds neither the disagreement has fallen by 4% nor the bound by 0.001.
- On a graph, marginals with 180 labels keep up to 28 kB a variable. A robust region of any size is exact if it has three variables, two labels, or a cap that half of its members reach, while members x labels x members that may differ is at most 2^31. `--tighten` adds regions of up to 65,536 entries over cycles of three or four variables. The unit for labeling is at most 2^-24, and with weights 2^-20.

### Inputs
- The sample that judges an input has about 16 megapixels. [Another page](refusing-by-look.md) has the rules for one band of bytes. Legends, weights and lists are UTF-8, or UTF-16 with a byte order mark.
- With `--bands`, planes, files, variables and chunks that hold only other bands are not fetched. In a store only stars are wildcards. In a list, a line that begins with `#` is a comment, unless a GeoTIFF has that name.
- `SEAMLINE_SINGLY_PINNED_FILES` moves the limit of 1,048,576 files, beyond which an update reads all 512 files of a sum that has changed.
- A catalogue whose name does not end in `.json`, `.geojson` or `.ndjson` must be a URL, and needs `--asset`. Without `--like`, a window opens only the items near it if all state their `proj:shape`, `proj:transform` and CRS.
- An ONNX network gets its values in the type that it takes, and is sent to Ray's workers with the files of weights beside it. On a GPU, modules and sessions get batches of up to eight windows. Stored windows must agree to within 2 in 255. Outputs of `predict` from before 0.4.0 cannot be updated.
- A vector file may also be KMZ, GeoJSON in lines or a zipped Shapefile. Its edges are followed to a hundredth of a pixel, and a tail under a tenth of a pixel wide gets no pixel. A feature of which the image's CRS shows only a part is refused. A grid whose pixels differ too unevenly in size, such as a weather satellite's disc, takes `--min-area` only in pixels.

### Outputs
- `--simplify` keeps a vertex wherever a border crosses every 1,024th row or column. `areas` takes the published counts of an unedited map, and reads no pixel. Sheets keep the map's names, and the colours of a VRT or of a GeoTIFF on a disk.
- `--restore` refuses a version that has lost files, and a restored version stays closed to whomever it was closed before. GDAL writes a `.vrt`'s statistics into the index, which counts as an edit. Erdas's pyramids must be removed before a map is replaced, and a link without a target is refused.
- A file that takes an output's name after the commit is set aside, but a user's job that found the map's name free leaves it there, and fails. If the confidence cannot be reached, the map waits for it, unless a later writer needs the map or `seamline versions` runs where that folder is missing.
- While a `.zarr` in a store is replaced, its attribute `being_replaced` says which attributes it lacks. Each old chunk gives way to a tombstone. If a store ignores the conditions of copies, the files pass through the publisher once more, as they do in Azure, and in S3 beyond 5 GiB.
- A user's job may replace that user's edited raster if it still has the digest in its provenance, and another file if it was changed in place. An output of 0.3.0 or earlier belongs to the user for whom it was published, and one of 0.2.0 whose job is forgotten goes to the first user who replaces it. If two users have had the name of a `.vrt` of 0.3.0, only an operator's job can replace it.

### Clusters
- A cluster of one or two nodes keeps that many copies, and makes up to three as it grows, unless it was given `--replicas`. A node drains once three other core nodes are there, and as many as there are replicas. A node that is too small for the records ends, and says so.
- The estimate of disk assumes, from 24 nodes on, that no area works for over 100 rounds. The cluster keeps a few megabytes of ballast in its store, which makes the room for `cancel`, `forget` and `user revoke`. A node that finds another store at the URL, or an emptied one, does not use it and cannot lead.
- If two of four voters never stopped, a third is enough. A node that was the only voter waits until as many machines answer as there are replicas. A recovery keeps etcd's damaged data in `unread-etcd-*`, or in your own etcd under `damaged/`, which you may delete afterwards. It does not wait for a returning machine that cannot read its records within half a minute. To shut out a user whom only the missing machines know, add the name and revoke it.
- A recovery during an upgrade can list a finished job as `paused`, until a machine that saw its end is back. `cluster recover` waits until a machine with the old release is stopped or upgraded. Jobs of two engines take turns.
- A repeated submission never undoes `unshare`. Without a leader, users see only their own jobs. A user with jobs of several priorities gets the share of the highest. `--max-cores` does not cap the writing of the map.
- Up to 62 more dry runs wait for at most 10 s. A node reads a little of a job's input before it is admitted, in up to a quarter of its memory. While a node that may have an ended job's lost outputs is down, requests for them get 503 for up to an hour, and only then 409.
- On Ray, a drained node stays out until its machine joins anew, or the cluster is stopped and started.

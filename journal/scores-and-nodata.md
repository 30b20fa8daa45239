# Scores without a survey, and pixels without data
<!-- Data in and out: How to round logits without a survey, and drop a pixel from the graph -->

## The scale

A folder of floats is surveyed once to choose its scale. A raster may be terabytes in a store, and a survey would take one client longer than the job takes the cluster.

| Option | Why, or why not |
|---|---|
| Survey a sample | The answer would hang on which pixels were in it, and an outlier elsewhere still needs a rule |
| Subtract each pixel's best | Always fits. But the reported score would no longer be the contract's sum of the user's own logits |
| **A fixed step, and move only the pixels that do not fit** | Chosen. 1/256 nat leaves -128 to 128, and keeps the solver in 16 bits up to a smoothing of 7. The rule looks at one pixel, so no window or tile can change a bit |

Whole logits with a whole smoothing are left as they are, so the tests can demand the very reports and digest of a folder.

The first fast path gave a whole row to the slow rule if one value in it was out of range. We had thought that rare, but a class that is ruled out has the logit minus infinity, and an array with logits below the range
took four times as long to label. Now every value is clamped in the vector loop, and the rule is asked only where a pixel's best class is near an end of the range. With a fifth of 60 classes at minus infinity: 0.68 core-seconds against 0.55.

## Nodata

It must be dropped from the graph, and be known again when the result is written: perhaps by `fetch` on another day, or by a node that only ever saw an upload.

| Option | Why, or why not |
|---|---|
| Read the input again while writing | A second pass, by whoever writes, who may not have the input |
| One more label, which only such pixels may take | No plumbing at all. But any float raster may hold NaN, so two classes would always be three, and at a high temperature the label would leak into the marginals |
| A mask in `Patch` | Every reader, solver and upload would have to know |
| **A pattern in the patch, and the mask at the end of each output** | Chosen. A hole has no edges and the scores 0, -32768, -32768 and so on, so it adds nothing to a score or to log Z. `job::masked` finds the pattern once for each tile, in any copy of the grid |

It costs one more reading of each tile, and at least four bytes in each output. No solver changed.

GDAL gives nodata by band. We take it in any band as a hole, except for 0 and for bytes, which must be in all: with probabilities in bytes and nodata 0, nearly every pixel would otherwise be a hole.

## Confidence

The marginal of the chosen label is the better figure, but it takes a second job with dense state, which the largest maps cannot afford. So `label` gives the probability of a label given its neighbours' labels,
in one pass, and the documents say that it is the more confident of the two. `marginals --confidence` gives the other.

# Z17: A flat area of 180 classes stalls, on wrong classes, where the last release converged

Other: a poorer map than one tile gives, under a true `stalled`. Promises 88 and 2. **A regression since the release, but not from a fix:** dbc47c72 converges, and 781373ca and the newest code stall with equal scores. The fix e9e23a31 (L14) does not reach it, although its changelog says that narrow grids converge. The known issues lack it. It was found by a tester of inputs.

**Steps.** Label logits of 180 classes that are only noise, with default options.

| Grid | dbc47c72 | Now |
|---|---|---|
| 8 x 400, noise of 0.05 | converged, with the optimum's score of 7.58 | stalled at 4.25%, mostly wrong classes, score -8.48 |
| The same, `--tile 512 --smoothing 5` | converged, 7.58 | converged, 7.58, all class 47 |
| 128 x 128, noise of 0.3, one tile | converged | the best class, but stalled at a gap of 254% |

96 x 96 converges, and so do 100 classes. So did a cloud of 128 x 128 within sure ground.

**Cause.** Not proven. `Effort::is_exhaustive` is read only in `crates/grid-labeling/src/solve.rs`, and changes nothing in these scores. The square's bound hardly moves after round 5. It depends on pixels times classes, so probably the messages exceed `limits::kept_bytes`, and each visit begins afresh. The strip fails only across a seam. A lead is that the cells name only 31 labels (`NAMED_MAX`), which two tiles may choose differently.

**Likeliest fix.** Bisect dbc47c72..781373ca with the test. Until then, list it as known, and narrow `+stuck-tiles` to single rows.

**Test.** In `tests/python/test_near_misses.py`.

**Open.** No fix has been tried yet.

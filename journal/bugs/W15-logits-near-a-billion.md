# W15. Logits near a billion lost their differences

**Found by** a reviewer of the documents, as the rest of [M59](M59-a-raster-is-read-as-float32.md).

**How it showed.** Doubles of 1e9 and 1e9 + 1 got the first class, and a bound below the second's score.

**Cause.** Every raster is read as float32, whose steps are 64 there.

**Fix.** A pixel whose best logit is beyond 2^15 is read again in full precision, wherever it lies. The job is refused if float32 has changed a difference by more than 1/256 of a nat and of itself, or a positive best logit by half a nat. M59 had held that no refusal can spare a pixel whose classes are all masked with -1e9. With the stored numbers it can, since those are equal.

**Not chosen.** To take each pixel's best off in doubles would need that offset to pass through mosaics, the cache, the filter and the weights. A check of the sample alone would miss a single file with such a constant.

**What stays.** Ordinary doubles are still rounded to seven digits, and the bound is that of the rounded model, as `read_as` says.

**Tests.** `tests/python/test_types_of_scores.py`, through every door.

**Cost.** One more pass over each stripe of wide or scaled logits, and two more reads of one that has such a pixel. Neither was timed.

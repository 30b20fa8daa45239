# X247: an update of an earlier map mixes two models, and two kinds of confidence

**Kind.** A wrong answer, after an upgrade (promises 278, 100, 270). **Two fixes caused it,** 628de693 and 1eaf2fd9. Seen on d8c6258b, with parents of 34e2d569.

**Found by** a tester of the fixes.

**How it showed.** The earlier program makes a map, and the new one updates it with a few pins.

1. *Under weights, with logits of minus infinity.* The update reports the score -10566.9. A fresh run of the same command proves that no labeling exceeds -10904.8. The updated map keeps 53 pixels in a class that is ruled out.
2. *With `--previous` and `--confidence`.* Only the repainted blocks leave out the change cost. In 88% of the pixels the new file is off, by up to 0.24.

Nothing warns. Also, with a legend that has codes, the update's `parent_digest` is not the digest that the parent had reported (6edece6a).

**Repeated.** Every time. Both pass if the new program has made the parent.

**Cause.** The fixes changed what the same files mean, and neither the proof's `Index` nor the confidence's `measure` records which meaning they have. So `is_outdated` in `plan_update` stays false, and `Revising` takes the old confidence for its own.

**Fix.** The proof's index has that mark. Without it, every tile under weights or the filter is solved again, and the confidence is painted whole.

**Test.** The finder's two cases, with the real old program. The project's own are in `test_earlier_maps_under_weights.py`, on stored maps.

**The parent's digest.** It was worked out anew, in today's way, and so was also wrong for a map of 0.4.0 with holes. The update of an earlier release's map now carries the digest that its proof has recorded. The test is `test_an_update_names_its_parent_by_the_digest_that_an_earlier_release_has_reported`. No stored map has codes, so that case was rerun with the old program.

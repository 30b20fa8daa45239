# N30. A warm start ignored a correction to under 1% of the annotations

**How it showed.** A kind of ground that was 0.26% of a scene had been drawn as another class. After the correction a warm start said `converged`, and still got all of that ground wrong. A fresh start got it right.

**The cause.** The rules of [N27](N27-a-small-correction.md) count all misses, and must allow for those that chance makes.

**The fix.** A further rule counts only the runs that one classifier is *sure* and wrong about, by half of its mean lead, while the other is right. Those are where the loss is flat, and chance makes next to none.
The earlier weights are set aside if they have two more of these than the fresh classifier. That finds a correction to 0.13% of the same scene.

**What stays open.** The check sees a sample of about 2,000 runs, and misses a correction to 0.09% of that scene. Nor does the new rule see one about which the earlier weights were only mildly wrong.
Two fixes are left to try: to check every annotated pixel, or to record a digest of each scene's annotations and start afresh when one has changed. The second would miss a new scene that contradicts the old weights.

**The test.** `test_warm_starts.py::test_a_warm_start_learns_from_a_small_correction_to_large_scenes`. Its last case is expected to fail.

**The cost.** A warm start may be set aside more often. Fresh weights have not changed.

# N27. A warm start ignored a small correction to large scenes

**How it showed.** In a scene of 768 by 768 pixels, two classes of one field each had been swapped. After the correction, a warm start said `converged` with a held-out accuracy of 0.39, against 0.998 afresh. A kind of ground that was 7% of its class, and had been drawn as another, stayed wrong too.

**The cause.** Earlier weights were set aside only if they missed a tenth more of some class, and more than two runs of it. The sample for that check gave each class its share, so a rare class had a single run.
On small scenes the check of the prior caught these cases, but it allows more with every annotated pixel.

**The fix.** Each class gets at least an equal part of that sample. To miss most of a class is never put down to chance. And the weights are also set aside if they miss 1% more of all the classes together.

**The test.** `test_warm_starts.py::test_a_warm_start_learns_from_a_small_correction_to_large_scenes`.

**The cost.** A warm start is set aside more often, and its sample is up to twice as large. [N30](N30-a-smaller-correction.md) has since made any correction start afresh. Fresh weights have not changed.

# RD8. A logit that rules a class out was mixed

**Found by** a tester of formats and stores.

**How it showed.** Wrong answer. Two classes ruled each other out by -65,504, and after resampling a third lined their border.

**Cause.** Resampling spared only logits beyond 1e8, while the model rules a class out 9,000 below the best.

**Fix.** Resampling uses the model's constant. In a pixel that rules some class out, a logit beyond 4,500 is not mixed either, since +10,000 for one class would otherwise spread into its neighbours. Only pixels with data count, so a hole of -9999 keeps the fast path.

**Test.** `test_a_logit_that_rules_a_class_out_stays_in_its_own_pixel`.

**Cost.** A window with a value beyond 4,500 takes two more passes, and one with such a mask is resampled without vectors.

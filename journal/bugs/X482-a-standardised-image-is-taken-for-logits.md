# X482. A standardised image is taken for logits

**Found by** a tester who attacked the fixes of inputs.

**How it shows.** A sound input is refused. Promise 122. An image has red, green, blue and infrared, each standardised to the mean 0. Of its four classes, soil, trees and water are annotated. `learn` succeeds, but `label` refuses the very same image: it "seems to hold a network's scores". It advises `--scores`, which would be wrong. The earlier program labels every pixel rightly, and `--trust-input` gets round it.

**Cause.** The later fix of Q43 caused it. `vanishing_class` holds that "no light is negative", which standardised bands are. It takes as many bands as classes, an absent class, and classes that each lead in their own band.

**Fix.** That change was undone. The test is `tests/python/test_standardised_images.py`.

# NU13. Learned biases overruled the network where the trust was 0

**Found by** a tester of numbers.

**How it showed.** On strange ground where the network leaned to the common class by 0.04 nats, the whole area got the rare one. The manual says that the network decides there.

**The cause.** Half of each bias counted at a trust of 0. That [was meant](../beating-boosted-trees.md), since it raises the mean IoU of unseen places, but it breaks the promise.

**The fix.** The biases are multiplied by the trust. Stored weights open as they are, and their maps change where the trust is below 1.

**The test.** `tests/test_rare_classes.py::test_no_bias_overrules_the_network_on_unfamiliar_ground`.

**What it cost.** On Dubai's test scenes, with the same weights from whole scenes:

| Place | Accuracy | Mean IoU | Road IoU |
|---|---|---|---|
| Seen | 0.840, as before | 0.703, from 0.705 | 0.451, from 0.461 |
| Unseen | 0.770, from 0.773 | 0.607, from 0.612 | 0.417, from 0.430 |

The network alone has a mean IoU of 0.591. We tried no other curve, so as not to fit one to the test scenes.

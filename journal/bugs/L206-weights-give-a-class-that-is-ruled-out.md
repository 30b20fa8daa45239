# Weights gave pixels a class that was ruled out

A tester of learning and the numbers set one class's logit to minus infinity in half of an image. Under weights from `learn --scores`, 1,724 of those 4,608 pixels got that class. `--filter` with strong smoothing did the same.

**Cause.** As features, a network's probabilities are raised to a floor, so a mask became an ordinary cost of about 6 nats.

**Fix.** An image of scores says separately which classes are ruled out, and the weights and the filter apply that last. People also mask with -9999 or -1e9, so any float logit 9,000 below the best counts. A probability of 0 does not, since rounding makes those.

**Not chosen.** To let the infinity into the features would have changed the windows' means around it, and every fit that reads them.

**Tests.** `tests/test_ruled_out_classes.py`.

**Cost.** Under weights or the filter, logits in floats are copied out of their decoded blocks once more. That was not timed. Learning itself still sees only the floor.

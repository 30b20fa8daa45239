# NU8. The confidence at a pin on the least whole logit was not 1

**Found by** a tester of numbers.

**How it showed.** A pin on a class whose int16 logit is -32768 had a confidence of 0.125.

**The cause.** The confidence at a pin followed from the scores that enforce it. At the floor of 16 bits those leave the other classes only four edges and a nat behind, which is enough for a labeling and not for a probability. Only weights without a network looked at the pins themselves.

**The fix.** Every model's confidence is 1 wherever it has a pin.

**The test.** `tests/maps/test_forced_labels.py::test_the_confidence_is_1_at_a_pin_on_the_least_whole_logit`.

**What it cost.** The pins are read once more for the confidence.

# A class without annotations vanished in silence

A tester of the known issues learned from a network's probabilities without `--scores`, with two of six classes not annotated. The map was 29 points below the network, and nothing said why.

**Cause.** Such weights never predict a class that was not annotated, and have no network to fall back on.

**Fix.** `learn` lists those classes in its last report. `label` refuses features that have a band for each class, add up like probabilities, and favour such a class in over 1% of a sample.

Logits look like any other features, so for them there is only the report. Learning without `--scores` can also still lose to the network when every class is annotated.

**Tests.** `test_a_class_without_annotations_does_not_vanish_in_silence`.

**Cost.** One more sample before such a job.

**An attempt for logits, undone.** The weights themselves tell logits from other features: several classes win wherever their own band leads. We refused such features too, and percent. But the nightly script then ended at tonight's weights, where it should keep last night's, and three of its tests failed. The script must first take that refusal for a lost comparison. A second attempt [refused a standardised image](X482-a-standardised-image-is-taken-for-logits.md).

**Logits, at last.** Percent and logarithms of probabilities are told by their sums. For logits, the weights must follow the bands as before, and only those pixels count that are unlike any annotated one, by the gate's own measure. In the standardised image the spare band leads on annotated trees, so it passes. One with unannotated ground that leads in that band is refused, and cannot be told from logits. The nightly script takes a refusal by tonight's weights for a lost comparison, if last night's have labeled the same scenes. The tests are `test_a_class_without_annotations_does_not_vanish_from_scores_of_any_form` and `test_weights_from_which_a_class_would_vanish_lose_the_comparison`.

**Settled without looking at values.** Logits that were shifted above 0, or whose missing class is much like annotated ground, still passed, and each further rule had refused some sound image. The doubtful case can be told from the weights alone: no `--scores`, a class that is never predicted, and a band for each class. That is now always refused, and the user says which it is, by learning with `--scores` or by `--trust-input`. The sample and its three rules are gone.

**Cost of that.** An image that has as many bands as the legend has classes, one of them never annotated, needs `--trust-input`.

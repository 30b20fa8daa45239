# A class without annotations vanished in silence

A tester of the known issues learned from a network's probabilities without `--scores`, with two of six classes not annotated. The map was 29 points below the network, and nothing said why.

**Cause.** Such weights never predict a class that was not annotated, and have no network to fall back on.

**Fix.** `learn` lists those classes in its last report. `label` refuses features that have a band for each class, add up like probabilities, and favour such a class in over 1% of a sample.

Logits look like any other features, so for them there is only the report. Learning without `--scores` can also still lose to the network when every class is annotated.

**Tests.** `test_a_class_without_annotations_does_not_vanish_in_silence`.

**Cost.** One more sample before such a job.

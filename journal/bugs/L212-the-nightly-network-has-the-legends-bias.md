# The nightly script gave the network the legend's biases

A tester of learning and the numbers gave one class too high a bias. The script published a map with an accuracy of 0.693, and reported 0.692 for the network alone, which really had 0.868.

**Cause.** The network's map was labeled with the night's legend, rules and all, so a harmful rule harmed the baseline too.

**Fix.** The baseline gets a copy of the legend without rules. It is taken from the learned weights, since the legend itself may be a URL or in any encoding.

**Test.** `test_the_network_is_scored_without_the_rules_of_the_legend`.

**Cost.** A bias that is meant to trade accuracy for recall stops the night if the map then loses to the network.

# AP1. Pins on held-out ground answered for the weights

**Found by** a tester of the fix for US21, which caused it. It was never released.

**How it showed.** With the held-out annotations as `--pins`, weights that mixed up two classes scored a mean IoU of 1, and a map with 62% of its labels right was published.

**Cause.** The trials and the judged map took all of `--label-flags`, so the truth was an input of what was scored. `--previous` leaked in the same way.

**Fix.** No trial takes pins or an earlier map, so the weights are chosen without them. If the map takes any, both the trial and the map must pass. The report has the map's scores only if they are worse. Leaving pinned pixels out of the truth was not chosen: a pin also pulls its neighbours, and an earlier map covers every pixel.

**Tests.** `test_given_labels_do_not_answer_for_the_weights` and `test_good_weights_are_published_unless_pins_spoil_the_map` in `tests/test_night_flags.py`.

**Cost.** Weights that pass only with the help of an honest earlier map are refused, as in 0.6.0. A night with an area or a window scores one more trial, which was not timed.

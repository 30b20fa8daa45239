# N80. A pin on a class of probability 0 gets a finite score (open)

**Found by** a tester of updates, as a lead. The labels are right. The pin counts with its pixel's best score, as [M23](M23-a-pin-without-a-chance.md) chose, although its own is minus infinity.

**What was considered.**

| Way | Why not |
|---|---|
| Refuse the pin | Pins are there to correct a network that was sure and wrong, and a softmax in float16 is 0 from 17 nats down |
| Report no score and no bound | Every labeling has that pin, so all would tie. The gap, by which the job ends and an update is judged, would have no value |
| Give it the logarithm of the least float | It is as untrue, and would look like a real score |

The reported numbers are those of the model in which the pin overrules its pixel, and the manual now says so. `test_a_pin_on_a_class_of_probability_0_has_no_finite_score` is expected to fail.

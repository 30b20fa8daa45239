# M22, M24. At a high temperature, the lowest score ruled nothing out

**How they showed.** Above a temperature of about 3,000, each pixel without data added up to log L to the bound on log Z (M22). A class with a logit of minus infinity had a belief of 0.26 at a temperature of 100,000, and one with a probability of 0 had 0.17 at 100 (M24).

**The cause.** All these became the least 16-bit score, or in the last case -88 nats. A step was never more than a nat, so at such temperatures that was not far down.

**The fix.** The solver of marginals is told that a grid has holes, and gives their other classes no weight at all. A raster's step may now be more than a nat, so its range is always 16 temperatures beyond the reach of the edges. A probability of 0 is minus infinity.
Whole logits are not rounded. One that lies beyond 16 bits and still has a chance is refused, with the advice to give floats.

**The tests.** `test_fractions.py`: pixels without data, and a class far below the others. The fuzzer `test_random_maps.py`.

**The cost.** That refusal, which only integers of more than 16 bits can meet.

# The numbers of a region graph
<!-- Region graphs: How integers keep the bound true for tiny potentials and huge masks alike -->

A graph may hold both small fractions and masks such as -1e9, and no single unit of fixed point suits both. [The guide](../docs/region-graphs.md#fixed-point) says what a user can rely on. These are the rules behind it.

The solver works in integers. Scores are rounded **up** to multiples of 2^-32; if an entry exceeds 4,096, the unit is coarser by as many bits. So it is if a region forbids something, and the ranges of all factors add up to more than 32,768, since evidence adds up along such regions, and likewise if those of one variable's factors do. A labeling job never has a unit coarser than 2^-24: where that leaves too little room, it counts in 128 bits, which is slower. So the bound is true for
the model as you gave it. The reported score is never below that of the labeling, never above the bound, and too high by less than
one unit a factor: 2.4e-7 for a thousand factors. Potentials such as `1e-400`, which no double holds, keep their logs.

If anything was rounded, the reported bound is raised by one unit a factor, so that the gap is no less than the true one. If that alone breaks the tolerance, as it does one of 0, the job stalls and says why.
Marginals refuse a temperature at which rounding could move a belief: one of less than 64 units, or of up to a million if the couplings are so strong that many variables move as one.
At the usual unit any temperature from 0.00025 will do. An entry such as -1e9 for "forbidden" leaves marginals a unit of 2^-14, so `-inf` is better.
If that unit is too coarse for marginals, they replace such a number by a smaller one that gives the same beliefs. Huge entries that only rule out labels of single variables may have any sizes. Others must be small multiples of one number, as -1e8 and -1e9 are, and then at a temperature of 1 the graph may have up to a few million factors, or fewer for larger multiples.
A labeling job replaces such multiples too, and reports the score, the bound and the gap of the graph as you gave it.
Masks may stand beside `-inf` in a region, but for marginals without `--weights` they must then have such a common measure, or be at most about ten million. If they could add up to more than a message can carry, marginals take only an answer that is less than about 2^27 temperatures below the sum of every factor's best entry, and otherwise end with `no_labeling`.
With `--weights` the unit is 2^-20, and weighted entries beyond 2^23 are replaced in the same way. The graph's own entries are first rounded to 2^-24 or finer, however large they are, and the gap counts that too.
Learned strengths often leave masks such as -1e9 without a common measure. They are then clamped to -2^23, which changes nothing if the best labeling avoids them. To be sure of that, the job takes only an answer that is less than about 2^23 below the sum of every factor's best entry, and otherwise ends with `no_labeling`. So in a graph with many millions of variables, write `-inf` for the masks in regions, and for all masks if a region has `-inf`. A graph is refused if some factor's best entry is huge, and there is no common measure.

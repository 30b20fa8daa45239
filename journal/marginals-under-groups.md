# Marginals under groups
<!-- Marginals and learning on grids: A message that sums over each group, and not over each pair of classes -->

**The problem.** With 180 classes, a legend's groups and a guide, marginals took 5,700 µs a pixel on 64 x 64 pixels of the watershed, against 25 without groups. The groups became a dense table, which keeps 32 kernels. A guide gives the edges far more costs than that, so most edges worked out 32,400 exponentials.

**The change.** `grid_marginals::hierarchy` recognises a table of distances in a tree with up to seven levels. Its message is the Potts message plus one masked sum for each group, in either kind of number. The passes, the seams and so the bound are as before. Tests hold it to enumeration and to the dense table.

A window of 256 x 256 of the watershed now takes 190 µs a pixel, in CPU time of a busy machine and a single run. That is another window than the first figure's. The target was 50. The job needs 29 rounds and 184 passes, so a pass takes about 1 µs, and the rest of the gain must come from fewer passes.

**What is left** is the [margin](marginals-with-a-margin.md), with which Potts models end in one round. I did not build it, since it takes more than a new message:

- A shortlist gives only a ceiling for the classes that it leaves out. A group's sum of ceilings is true but loose, and a tile that iterates would settle on the wrong sums. So a list must also carry each group's sum.
- `overlap::compare` and `propagation` have the Potts message written into them.

A class's own `smoothing` or `never_beside` makes a table that is no tree, and that still takes the dense path.

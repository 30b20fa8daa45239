# M15. The bound and the gap of a raster were those of another model

**How it showed.** With 200 added to every logit, the score and the bound were too low by a constant. And with `--tolerance 0`, a raster of logits reported a gap of 0 for labels that were not the best. Learned weights had the second fault only.

**The cause.** A raster is not surveyed, so its scores kept their own size within 16 bits, and a nat had only 256 steps. Nothing counted what rounding lost. To count it was no cure, since at 256 steps that is several times the default tolerance.

**The fix.** Rasters and weights are now rounded as [folders](M1-M2-rounding-a-float-grid.md) are, but by a rule that needs no survey (`model::Steps`).

- Only costs are rounded: a pixel's best score less each other one. The best scores wait in the cache beside the costs, and each tile adds up its own in its first round (`Grid::offset`). Each block of an upload carries its sum.
- The step follows from the strongest edge and the temperature, since those say which costs can matter. Costs beyond that have coarser steps, which only `--confidence` needs.
- A cost of less than a step would pass for a tie, so its pixel is marked. True ties, as in a cloud, then cost no allowance.
- Edges have a finer unit than scores (`Grid::score_shift`), because under a guide the edges that are cut are the weakest.
- Each tile adds to its energy the most that rounding can have hidden. The solver aims at what that leaves of the tolerance. If it leaves nothing, tiles sleep once they have done what they can, and the job stalls and says why.

Whole logits with a whole smoothing are still used as they are. `export` keeps the old rounding, since a folder has one unit.

**The tests.** `test_fractions.py`, `cluster/test_uploaded_fractions.py`, and the fuzzer `test_random_maps.py`, which has guides, legends, weights, tables, pins and holes. `tools/audit.py` now holds a raster's tiles against the model as given, and no longer against its own copy of the rounding.

**The cost.** Rasters and weights are solved in 32-bit words, and a tile is read once more in each visit. On one thread of a busy machine, six small rasters took about three times the processor time. All still converged in round 1, with up to 0.05% of gap from rounding.
A thread needs about 4 bytes more for each score of a tile, such as 11 MiB for 24 classes, which became [M28](M28-rasters-refused-for-memory.md). A cached pixel of floats takes 4 bytes more. A tolerance below the rounding is out of reach, and so was the default one under strong smoothing, which became [M27](M27-rounding-took-the-whole-tolerance.md). Labels, scores and beliefs of rasters and weights differ a little from before.
Descriptions, notes, partial sums and an upload's blocks have new fields, and reports have lost `rounded_within`.

# M51. Rounding took the whole tolerance of an ordinary folder of floats

**How it showed.** Since [M1](M1-M2-rounding-a-float-grid.md), a folder of a good network's log-probabilities, with strengths that follow an image's contrast, ended as `stalled` with a gap of 0.2%. So did 3 of 72 such models, and Python's `Grid` takes the same path. Before M1 nothing counted the rounding, so that was no reason to stall.

**The cause.** It is [M27](M27-rounding-took-the-whole-tolerance.md) for folders. Costs and strengths shared even steps, and the edges that a labeling cuts are the weakest.

**The fix.** For a labeling, a folder now uses the rasters' curve for its costs, and its strengths have a unit that is 512 times as fine as a step. A folder that even steps hold exactly, such as one of halves, keeps them and can still reach a gap of 0. So does an export.

**The tests.** `test_fractions.py`: borders on weak edges; scores that are weak beside the strongest edge. `test_random_fractions.py` has a new fuzzer of rows and columns, with pins, windows, odd types and up to 256 labels.
`folders.rs` pins the new rounding, and the old one at a temperature.

**The cost.** Each block of such a folder is screened twice, and its strengths are read once more when it is described. Its labels and scores differ a little, and its `quantum` is finer. A folder's description has two new fields.

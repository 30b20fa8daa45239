# M53. A large penalty multiplied the rounding of a strength

**How it showed.** In a row with fractional strengths and penalties of up to 300, a belief was off by 0.15, and the job `converged`. The bound was true.

**The cause.** A folder's strengths had the same steps as its scores, and a temperature needed 32 of those. But an edge costs a strength times a penalty, so it could lose hundreds of steps.

**The fix.** For marginals, strengths that have to be rounded get a finer unit of their own, as a raster's do. An edge may then cost up to 2^27 units.
If a pair of labels that costs under 16 temperatures could still lose 0.06 of one, the folder is refused. That takes penalties of thousands beside strengths of very different sizes. Whole numbers are never rounded. [M56](M56-a-costly-pair-that-is-likely.md) has since removed that limit and the refusal.

**The tests.** `test_fractions.py`: a large penalty. The new fuzzer of [M51](M51-float-folders-that-stalled.md) found it.

**The cost.** That refusal, and one more pass over the strengths when such a folder is described. Its beliefs differ a little from before.

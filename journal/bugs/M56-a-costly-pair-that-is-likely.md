# M56. Steep tables were refused, or still spoiled a belief

**How it showed.** Since [M53](M53-a-penalty-times-a-rounding.md), `marginals` refused a folder whose table forbids a pair of labels with a penalty of 10,000, if its strengths lay between 0 and 3. And a belief was still off by 0.09, in a job that `converged`, where the scores made up for a pair that cost 1,000 nats.

**The cause.** M53 kept an edge's cost within 2^27 units, so a large penalty left the strengths few bits. Its refusal looked only at pairs that cost under 16 temperatures.

**The fix.** Only a labeling needs that limit, since marginals multiply in floating point. For them the greatest strength now gets up to 2^24 units under any table. An edge then loses less than an eighth of a step of the scores, and a temperature has at least 32 steps. So the refusal is gone. The labeling solver checks its own limit.

**The tests.** `test_fractions.py`: a large penalty, which no longer accepts a refusal; a costly pair that the scores make likely.

**The cost.** None. The beliefs of such folders differ a little.

# M36. A graph with fractions was refused at a high temperature

**How it showed.** The fuzzer of extreme graphs met `the temperature is 20000000; give a number up to 4194304`. With ordinary scores the limit was 65,536.

**The cause.** The unit followed the scores alone, and a temperature may have at most 2^48 units.

**The fix.** The solver makes the unit coarser until the temperature fits, as it does for [the pull at a hub](M19-M20-large-scores-in-a-graph.md). The limit is now 2^36 for every graph.

**The test.** `test_graph_truth.py`: a high temperature.

**The cost.** None.

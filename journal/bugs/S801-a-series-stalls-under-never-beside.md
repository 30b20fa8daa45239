# S801: a series stalls under never_beside

**How it showed.** With buildings kept from roads, series ended as `stalled` with a true gap of 0.1% to 2%, even as one tile.

**The search.** The test's model of 48 x 48 pixels and three dates was small enough for HiGHS. The relaxation's optimum is 11,698.8 and the best labeling's score 11,698.0, where we had a bound of 11,703.3 and a score of 11,693.8. So both of our figures were poor, and the relaxation was not at fault.
We next blamed the effort, and were wrong: twenty times the sweeps, longer runs, and other paces with and without momentum all left the bound above 11,702. But a forbidding penalty of 16 in the place of 256 converged in round 1.

**The cause.** The kernel's word is fitted to the dearest *ordinary* edge, which `greatest_allowed` was to find. That function was then switched to count forbidden pairs too, for the sake of [the single date's kernel](../whole-tables-on-the-fast-kernel.md), and took the series with it. An ordinary edge was left with about 1,000 words. Shares move only if they differ by 32 or more, so the sweeps stood still.

**The fix.** A series tells forbidden pairs apart whatever that switch says. Its word is as fine as it can be while four forbidden edges still cost less than a clipped label, which is 16 times finer. A still finer one needed fewer sweeps, 35 for 93, but a mask would then look cheaper than a pixel's forbidden contacts.

| Old and new, single runs | Before | After |
|---|---|---|
| 36 random series, with masks, `never_becomes`, and pins that force contacts | 2 stall, and 9 more need over one round | All converge, and 6 need over one round |
| Six years of one town, 512 x 512 pixels | Stalls at 0.18% after 48 s | Round 1, 0.04%, 1.6 s |
| A denser town | Stalls at 1.9% after 43 s | **Stalls at 1.9%** after 9 s |

**Open, as S901.** In the denser town, 15 of 16 squares of 128 pixels converge in round 1, and the last has all the gap. There a building is planted amid a road. It needs a strip of land around it, and a road never becomes land. Without either rule that square converges at once.
Its bound is the same within 4 nats in tiles of 32, 64 and 128, while the scores lie 3,000 below it and differ by 180. So the relaxation is probably loose there, which we have not proved.

**Tests.** `test_a_series_converges_under_never_beside`, and for the open case `test_a_series_converges_where_a_house_is_built_on_a_road_that_it_may_not_touch`.

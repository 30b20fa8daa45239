# The solver for series
<!-- Labeling a grid: Several dates in one sweep, in 32 bits, with seams that are guessed from strips -->

**The choice.** The crate `series` builds [design A](series-two-designs.md) with a kernel of its own: 16 pixels in 32-bit lanes, one palette for all dates of a cell, and any table. It shares the policy, the rules for waking, the outputs and the certificate with a single date. Its tiles keep no messages. Most jobs end in round 1 or round 3.

## It departs from the plan

The issue asked for the existing kernels, and the earlier page gave nine steps inside `wavefront`. This is a third kernel, which is a debt. There were three reasons.

- `wavefront` was being reworked for speed at the same time, in the very files that those steps change.
- It searches in 16 bits and proves in 32, and hands tight tolerances, small tiles and odd tables to a second kernel. A series would have needed the chain in both, or refused those jobs. It also needs a wider range than one date: a rule can force a label that costs far more than four edges.
- In 32 bits, one function makes the bound, and it is true for any flows. So no mistake in the sweeps, the momentum or the palettes can make a bound wrong. The first build passed enumeration and the certificates.

**The price is memory traffic.** A slot has 32 bytes for a pixel and plane, where the plan had 16, and no cell is bare. A sweep took about 35 ns for a pixel and date with four planes, and waits for memory. **To join the two,** give `wavefront`'s slot the chain's three words, make its sweep generic over `lanes::Vector`, and take `Transfer` as its one message. Then `tile`, `lanes` and `layout` of this crate can go, and about 1,000 lines of seams, rounds and rules stay.

## What is simpler than the plan

| The plan | What was built |
|---|---|
| Messages for Potts, trees, tables, detours and steps | One `Transfer`: each plane is reached from the cheapest for its greatest penalty, and only cheaper sources are listed. It serves within a cell, between palettes, in time and at the seams |
| A flow is held by its second pixel | A slot holds what the last pass brought to it, so both passes are one function, and each touches a slot once |
| A proof in 32 bits after a search in 16 | The look that finds the local gap is the proof |
| Screening by a reach | A cell names the labels that are the best somewhere, at most 20, and widens where its rest competes |
| Kept messages, cells for flat areas, expansion moves | None. A later visit starts from the costs and its last labels |

A history through a pixel's pins is a chain of shortest ways between them. That finds contradictions, and names the classes that must lie between two pins.

## How it was measured

The crops are those of the earlier page at 640 x 640 pixels, and three more of 768 x 768, with six dates and five classes. Two of 384 x 384 have 180 classes. A change costs 1.5. A throwaway program held the logits in memory and ran `Lockstep`. Times are processor time for a pixel and date, from single runs on 32 cores at a load of 60 to 150, so take them to within a third. Sweeps leave out the strips.

## What each change gained

| Change | Before | After |
|---|---|---|
| A step of 0.375 and a momentum of 0.72, for the prototype's 0.3 and 0.8. Eight crops, each as one tile | 98 sweeps | 80 |
| Little momentum in a run's last sweep, by itself | 98 | 85 |
| Strips 16 deep with 14 sweeps, for 8 and 8, and an eighth of trust in their labels, for a quarter | 3 of 8 crops end in round 1, and 206 sweeps | 7 of 8, and 106 |
| Widening in all cells of a run, and not only in those with the gap. One crop | Stuck at 0.15%, after 14 rounds and 2.9 µs | Round 1, in 0.64 µs |
| Poor seams guessed again in round 2 from strips 64 deep. Five hard crops | Up to 6 rounds, and 154 sweeps | Up to 3, and 94 |
| Prefetching 16 slots ahead | 3.4, 3.6 and 4.0 µs for two crops together | 2.6, 2.8 and 3.1 |

**We blamed the seams for the stuck crop, and were wrong.** Its gap lay inside one tile, in a few cells. The bound had given a whole area a label through the cells' rests, at no local gap, and the labeling could not follow, since only the cells with the gap had been widened. Longer and wider runs alone left it at 2.3% of that tile.

**Seams fail where an area is decided from afar,** as a change under a cloud is. A narrow strip then guesses the wrong label along much of a seam, and the tiles' turns mend that slowly. A wide strip is a pure function of the model, as a narrow one is, so it needs no state and no message. It is only ever made for a seam that has a fifth of its tile's allowance.

## What gained nothing

- More sweeps in narrow strips of 8 pixels: 20 for 8 left five of eight crops with three rounds or more.
- No trust in the strips' labels. Ties then fall differently on the two sides, and round 1 ended at up to 1.6 times the gap.
- Waking all four neighbours of a cell, longer first runs, a lower aim, or other weights for the neighbours' labels in rounds 2 and 3: all within a sixth.
- A wider margin for a rest that competes. With 180 classes it doubled the planes and the time, for the same gap.
- Adding up a label's merit over all cells, and naming the labels beyond a seam. We expected palettes to be the cause of two stuck tiles with 180 classes. They were not: wide strips mended both, so wrong multipliers had probably made those tiles' relaxation loose.

## Where it stands

| Case | Rounds to the tolerance | µs |
|---|---|---|
| Five classes, a guide for each date, smoothing 5: six crops | 1, 1, 1, 2, 3, 3 | 0.41, 0.53, 0.68, 0.75, 2.1, 2.7 |
| One of those with 2, 6, 12 and 40 dates, without rules | 1 | 0.60, 0.53, 0.67, 0.69 |
| 180 classes: two crops | 2, 3 | 8.1, 16 |
| A tolerance of 0.01% | 3 | 0.83 |
| Tiles of 64 pixels | 8 | 1.9 |
| Smoothing 10 with a soft guide: three crops | 3, 6, 10 | 1.6, 2.1, 7.1 |

From GeoTIFFs to written maps, the command with its defaults ended in round 1 at all seven places of the simulation, in 0.59, 0.64, 0.65, 0.70, 0.84, 0.99 and 1.23 µs. Three of those places are among the crops that we tuned on, and others overlap them.

So **the aim of 1 µs is mostly met where round 1 or 2 is enough, and missed by up to 2.7 times where tiles are solved again.** Of 381 tiny random series with any tables, pins and tiles of 1 to 3 pixels, 380 ended at the enumerated optimum and 351 proved it. Another 19 had contradictory pins, and were refused.

## Costs beyond the range

The dearest ordinary edge or change has 19 bits, and costs are clipped at 25. Only a rule can force a clipped cost, and the bound is then low, so such a job stalls with a true gap. But a masked class looks no dearer than any other clipped one, and could be the cheapest way round a rule. `masks` therefore gives such a pixel its exact best history, or refuses the job with the place if it has none.

## The watershed, 180 classes and 40 dates

These are single runs of the command in the quick profile, at a load of 100 to 400 on 32 cores. Times are processor time, from the files to the maps.

The watershed has 3072 x 3072 pixels, of which 6.4 million have data. Its four years have the same layout. In each, a tenth of the chunks is missing as if under clouds, and from the second on a land chunk is replaced by another with a chance of 0.15. So most ground is the same in all years, which flatters the series.
The two other places are the first four years of `benches/yearly_maps.py`, at 512 x 512 pixels, with the network of 180 classes. All have a guide and a smoothing of 2.

| Four years of 180 classes | Apart: rounds, seconds | As a series: round, seconds | Ratio |
|---|---|---|---|
| A dense town | 1 or 2, 3.5 | 1, 8.7 | 2.5 |
| Another place | 9 to 26, 21.3 | 3, 15.1 | 0.7 |
| The watershed's upper half, which has no coast | 1, 5.3 | 1, 14.8 | 2.8 |
| **The whole watershed** | 6, 10.6 | 43, 588 | **56** |

**The aim of four times is met on land, and missed by far with a sea.** Round 1 of the whole took 43 s and left 0.53%, and its worst tile was at sea, with 66%. A single date solves such an area on cells in five more rounds. A series has no cells, and each of its visits starts cold. It reached 0.2% in round 6 and 0.12% in round 17.

On three core nodes and two workers with a store, that same job had one process's digest, bound and maps. One worker was killed and wiped in round 1, the leader was killed after round 2, and both workers were killed and wiped after round 6.

| Dates | 2 | 5 | 10 | 20 | 40 |
|---|---|---|---|---|---|
| µs for a pixel and date | 0.79 | 0.77 | 0.85 | 0.83 | 0.79 |
| Most resident MiB, on one thread | 236 | 236 | 299 | 495 | 870 |

That is the dense town with five classes, its six years over and over, and no rules. All ended in round 1. **Time is linear in the dates,** and memory grows by 19 MiB for each. The first two figures of memory are probably those of the measuring process, which the command inherits.

## What is left

1. **`never_beside` against `never_becomes`.** Most stalls under `never_beside` came from [too coarse a unit](bugs/S801-a-series-stalls-under-never-beside.md), which is mended. One remains where the two rules contradict the scores together.
2. **Later visits start cold,** and solve the whole tile to mend one seam. Keeping the shares near poor seams would bring the hard crops near 1 µs.
3. **16 bits and bare cells,** by joining `wavefront`, should halve the sweeps' time at least.
4. **A sea that is flat on all dates** has no coarse cells, and takes the 56 times above. It is the largest gap.
5. With 180 classes and more than about 13 dates, tiles shrink to 128 pixels for their memory, and that crop's gap after round 1 was 1.5% for 1.1%.

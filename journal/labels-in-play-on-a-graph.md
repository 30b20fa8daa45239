# Few labels in play on a region graph
<!-- Region graphs: How 9 kB a variable fit into 1.3 -->

**The problem.** 100 million variables with 180 labels have about 6 ports each, so dense messages are about 9 kB a variable. A machine
of 4 GiB has 1.3 kB for each of its own. Messages cannot be kept, and making them again in each round must be cheap.

**The design** is the grid's, for each variable instead of each block: lanes for a few labels, and one optimistic lane for the rest, which
scores as its best member and agrees with whatever one of them could agree with. Where the rest leads, the palette grows. Everything else, from the
passes to the vectors on seams, sees only lanes. A robust P^n region is a centre variable with a Potts spoke to each member, so it needs no kernel of
its own. A port of the map ends up with about 9 lanes.

Times are CPU seconds on a machine with more jobs than cores; runs of the same program differed by 30% and more.

| 10,000 parcels, forgetting messages | All labels | Palettes, at most 24 lanes a port (4cf750b) |
|---|---|---|
| Usual noise, to a gap of 0.1% | 1.5 s | 0.4 s |
| Noise 125%, the same | 4.0 s | 1.9 s |
| Noise 150% | 0.08% in round 2 | **17.9%** in round 4 |

**The cap was wrong.** We had set 24 lanes so that `Needs` would be small, thinking that more noise costs a little tightness. It is a cliff. The
rest agrees with anyone, so half the variables take their own best label for nothing while their neighbours sit in the rest; until the rest scores
well below the true label, that chessboard beats every real labeling. The cap is now 6 million lanes for a tile, about 115 a port at the default
size. With 8 million, noise 150% and 200% were at 0.2% in round 4; with 6, 20,000 parcels at 150% converge in round 4. A tile's workspace is then
175 MB for the worst data, against 1 GB with all labels. One thread on ordinary data peaks below 40 MB.

**A cap that shrank with the job.** Offers were first limited to a number of lanes that followed from 4 GiB for all borders. A million parcels
converged in round 2, and 12.5 million, on 32 machines, stalled at 0.115%: there the cap was 33, and we take it that hubs need more. The cap counted
links of regions, of which there are ten times as many as vectors. A tile's offers now share one ration (e9f55d1), and the same model converges in round 2.
No small run could have shown this, since the limit depended on the number of tiles.

## What did not help
- A Potts message from only the lanes within the cost of the best, in place of the merge of two palettes. The profile put the two together at a larger
  share than the merge alone had had. It was never committed.
- Starting with 1, 2 or 5 own labels instead of 3: gaps of 0.19%, 0.18% and 0.14% against 0.16% in round 1, and 0.04% for all in round 2.

The solver takes 35 to 60 µs a variable for a whole job of three rounds on that busy machine. It is scalar, with loops of uneven length. Lanes of a
fixed width, as on grids, should be several times faster, and are the next thing to try.

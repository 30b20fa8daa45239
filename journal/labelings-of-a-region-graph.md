# From beliefs to a labeling, across tiles
<!-- Region graphs: How to find one when ties and forbidden entries span tiles -->

**The problem.** Where the LP is tight the job must find the optimum itself, and where entries are forbidden it must find *something*. A tile
that rounds its own beliefs does neither reliably: ties fall differently on the two sides of a seam, and a pedigree's constraints run through
every tile.

We built both ways, and both are still there, for graphs of different sizes. Scores below the optimum, with tiles of 32:

| Model | Descent (2eee88d) | With leaders (e9f55d1) | With the scout |
|---|---|---|---|
| Segmentation_11 (tight) | 13.2 | 0 | 0 |
| Segmentation21_11, _15 (tight) | 0.6, 11.6 | 0, 0 | 0, 0 |
| A tree of ties (tight) | 50.4 | 31.2 | 0 |
| Grids_11, _12, _15 | 15, 40, 53 | 17, 34, 46 | 0, 0, 0 |
| Pedigree_11 | none found | 17.0 | 0 |
| A planted 3-colouring | none found | none found | 0 |

## Tiles alone
**Descent:** a tile rounds, then climbs and fuses with its last labeling, given its neighbours' last labels. On the parcel map that is all
but optimal after one round, and we took it for done. Run on Segmentation_11 it was 13 nats short *with the dual at its optimum*: each tile's
rounding was right, and each undid it to agree with a neighbour that was doing the same.

**Leaders:** in three rounds of four, the lower tile of each link chooses freely and the other follows. Without any climbing that solved the
tight models but cost the map 0.2% of gap; with climbing, Segmentation21_11 stuck again. So a few rounds in each 16 leave the messages' labels
alone, and the judge keeps the best round. Ties remain unsolved: two leaders can hand one follower different ends of a tie.

## The scout
For a graph that is small anyway, the first tile also holds the whole graph. Tiles send it their labels and get its best back. It repairs by
backtracking search with arc consistency (which also proves infeasibility), and improves by exact elimination over random neighbourhoods of up to
512 variables. This is a retreat from "no tile knows the whole", and we made it deliberately: distributed backtracking would have been the largest
part of the crate, for graphs that every node can hold. We did not let the scout pass messages. It would then solve the model by itself, and the
bound would say nothing about the tiles.

It finds the proven optimum of all 15 competition models, the five loose ones too. On our own pedigrees of 1,000 variables it ends 1 to 15 nats
short, depending on luck. About eight times the moves once the bound is at rest doubled the time and gained nothing that we could tell from
luck, so that was dropped. A property test found a graph of four variables with about 15 labels each whose optimum it missed; moves now
also offer one common label to everyone, as an expansion does.

A second line of search was tried too, with the same budget: a challenger that lives for 4 to 48 rounds, starts from the tiles' proposal or from the best
labeling with an area shaken, and is fused with the best in every round. On 11 models with loose LPs (five pedigrees, and 3-SAT, constraint, side-chain and
spin models), the best variant, 16 rounds from the proposal, won three times (by 1.5 to 8.8 nats), lost twice (by 0.005 and 4.0) and tied six times. Both losses
were pedigrees, which it was meant for, so it was not kept.

## Scoring
A tally may not read the model, and a cut region's entry needs labels that two tiles choose in the same round. Scoring a round late would
have woken, and made read its piece again, every tile whose neighbour changed a label. Instead a tile notes each cut region with its own labels
filled in: a label and a cost for Potts, one row for a dense table. The note is saved but crosses no seam.

## How the parts fit together
Each tile passes messages, [as on a grid](../docs/method.md), and tiles exchange one vector for each variable or child region that they share. The bound is true for any
messages and for whichever records of two tiles meet. The reports, the gap and [the ways to end](../docs/grids.md#how-a-job-ends) are those of grids, and reports also give the `temperature`.

- **Annealing.** Message passing can get stuck short of the best bound. So when the gap stops closing, the job raises the temperature, halves it step by step, and finishes at zero.
  Its bound is then that of the LP relaxation. If the job still ends as `stalled`, that relaxation is loose: its labeling may well be optimal, but that is not proven.
- **`--tighten`** is the thing to try then. It adds regions, of up to 65,536 entries, over cycles of three or four variables that are *frustrated*: whose factors cannot all have their way.
  It also makes regions that share two variables agree on that pair.
- **Few labels in play.** A variable with more than 12 labels and no dense table keeps its likely labels, and [merges the
  rest](../docs/method.md#palettes) into one. The bound holds for all labels.
- **Forbidden entries.** Rounds report `score: null` until a labeling is found that uses no forbidden entry. From then on they report the best one so far.
- **Search.** A tile that is still above its share of the gap after round 1 keeps its messages, and its labeling is repaired by backtracking and improved by exact
  moves over large neighbourhoods. Tiles within the tolerance sleep.

Search, cycles and the order of elimination are decided for one *district* at a time: a run of tiles with up to 8,192 variables
in all, which at the default `--tile` is a single tile. A graph with forbidden entries is searched as a whole, if it takes up to 48 MiB. If a larger one has no allowed labeling after round 12, one thread reads all of it and looks for one, in bounded memory. Ties and forbidden entries that span two districts can leave a poorer labeling, so the partition leaves
room to cut where the graph is thinnest. A job that stalls has a `hint` in its `done` event and its summary.

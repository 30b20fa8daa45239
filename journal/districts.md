# Districts: one set of rules for region graphs of any size
<!-- Region graphs: How a graph of 200,000 variables gets the search that one of 200 does -->

**The problem.** A graph of up to 65,536 variables was read whole, and got an exact local search, cycles across tiles, and mini-buckets. A larger one got none of them, and a very
large one kept no messages either. Padded with isolated variables, a Grids model ended 72 nats short instead of 0, and a Segmentation model's bound on log Z was 18 too high instead of 0.6.

## Options
| Option | Why not, or why |
|---|---|
| Do all three inside each tile, and delete the whole-graph path | The least code. But [we had measured](labelings-of-a-region-graph.md) tiles of 32 without a wider view: 15 to 53 nats short on Grids, and no labeling of a planted colouring |
| Keep the whole-graph path, and add the same inside the tiles of large graphs | Two paths, and still a switch on size |
| **Do them for a *district*: a run of tiles with up to 8,192 variables** | Chosen. A small graph in small tiles is one district, as before. A large graph at the default tile has a district in each tile. The code is the same |

Only the last was built. The other switches went with it. A tile keeps its messages if it is still awake after round 1, whatever the graph's size, so every job can anneal. A district is searched only while one of its tiles
is above its share of the gap. A tile without neighbours whose junction tree fits is solved exactly, and sleeps.

One thing still looks at the size: a graph of one district is read when the job is opened. That states its needs closely, and lets marginals use more bits where the scores leave room.

## What it gives
`benches/graph_sizes.py`, at 200,000 variables. The error is for one copy, in nats. The bar is twice the model's own error, or 1% of the right answer.

| Model | Labeling: alone, padded, joined | Bar | Bound on log Z: alone, padded, joined | Bar |
|---|---|---|---|---|
| Grids_11 | 0, 0, 2.5 | 3.9 | 12.0, 12.0, not finished in 10 minutes | 23.9 |
| Grids_12 | 0, 0, 0 | 7.0 | 0, 0, not finished | 7.0 |
| Grids_15 | 1.1, 1.1, 0.7 | 6.4 | 14.5, 14.5, **36.9** | 29.0 |
| Segmentation_11 | 0, 0, 0 | 0.6 | 0.82, 0.82, **3.6** | 1.6 |
| Segmentation_12 | 0, 0, 0 | 0.2 | 0, 0, 0.006 | 0.24 |
| Segmentation_13 | 0, 0, 0 | 0.8 | 0.32, 0.32, **2.2** | 0.77 |
| Pedigree_11 | 0, 0, 0 | 0.7 | 4.7, 4.7, not finished | 9.4 |

The joined labelings of Grids and the pedigree are from the final code, and the other figures from a version with another search and the same marginals.

**Marginals of joined copies miss the bar.** A district has 524,288 entries for its clusters. One model of 230 variables has them all, and 28 copies share them. With eight times as many, the two Segmentation models
had errors of 1.06 and 0.32, at 2.2 times the time for each variable, but the models alone then improve as well (to 0.015 and 0.010), and so does the bar. To match a lone model, a graph of 200,000 variables would need a billion entries
in each sweep. We kept the smaller budget.

## What failed, and what it cost
- **The joined pedigrees had no allowed labeling.** The partition allowed each halving an imbalance of 0.4%, so it cut through copies although a cut of one edge lay close by. Tiles are now planned 80% full, and the halvings
  share the rest. On a plain lattice, which has no thin place, that cuts 16% more edges.
- **Cheaper moves did not help.** With tables of 64 to 8,192 entries in place of always 8,192, 6 of 12 renumberings of Grids_15 ended short of the optimum, against 2. Centring moves where the incumbent and the challenger differ changed nothing.
  What helped joined copies was a budget in proportion to the regions: Grids_11 went from 3.5 to 2.5.
- **Grids_15 itself now ends 1.06 short** (0.17%), where it had reached the optimum. That is luck: of 12 renumberings, the old code and the new each miss one.
- **A medium graph that needs round 2 pays for the search.** `regions:300000,noise=120` took 20 to 24 CPU seconds against 14 to 16. `regions:2000000` took 60 to 78 against 67 to 80.

## Marginals that are known to be poor
On Grids_11 beliefs agree to 1e-4 and are 0.35 from the truth. A cluster of weight `w` counts only that share of the mutual information between its variable and its head, so the sum of `(1 - w)` times that information
estimates what the bound has lost. We call it `looseness`, for each variable of the worst tile, and warn above 0.02, a figure chosen before this table was made.

| Model | Grids_11 | Grids_15 | Segmentation_11 | Pedigree_11 | ObjectDetection_11, _12 | Segmentation_13 | Exact ones |
|---|---|---|---|---|---|---|---|
| Looseness | 0.088 | 0.048 | 0.025 | 0.013 | 0.10, 0.12 | 0.006 | 0 |
| Mean error of a marginal | 0.347 | 0.098 | 0.048 | 0.044 | 0.020, 0.018 | 0.015 | 0 |

It errs on the side of warning for the complete graphs. The status stays `converged`, since the contract defines that as agreement.

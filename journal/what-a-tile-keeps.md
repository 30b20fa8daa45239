# What a tile keeps between rounds
<!-- Labeling a grid: How 1,000 bytes a pixel fit into 43 -->

**The problem.** Dense scores and messages are over 1,000 bytes a pixel, and a machine of the main job has 43 of memory and, with
three replicas, 28 of disk. Admission must hold for the worst data.

| Option | Bytes a pixel | Why not, or why |
|---|---|---|
| Costs and messages in their palettes | 100 at least | Does not fit. It would only save reading the scores again |
| Messages, coded as exceptions to a common value | about 20 and up | Fits a small model. Over the limit in a huge one |
| Nothing | 0 | The design's prototype stalls in blanks. Right for a tile that never wakes |
| **Messages, only for tiles that have shown themselves hard, within a budget** | 0, typically | Chosen |

A tile that meets its target in round 1 keeps nothing. If it must wake after all, it starts cold from better multipliers and its old labels,
and keeps its messages from then on. In the mosaic that is next to no tile, so the main job replicates only borders and labels.

**The budget** is a function of the model's size alone, so that memory pressure changes no bit: 256 MiB for all tiles together, but at
least 12 bytes a pixel. We first wrote 24, from the memory, and then 14. The disk binds first: a disk of 8 GiB leaves jobs 7, which on 400 machines is 1.63 MB for each copy of a tile,
and that must hold a saved state, a record, the log since, and the best labels. Within the budget blank blocks come first, then those with
the most slack around them. A block that is left out starts with empty messages, but a blank that does not fit
is kept as a sketch (see [blank areas](blank-areas.md)).

**A small model was the largest.** With that budget alone, the one tile of a 256 x 256 mosaic could keep 57 MB, and admission counts a state some
six times: in the solver, in its shard, and on its way to the log. So nodes of 512 MiB refused mosaics of 256 and 512 pixels a side, and took one of 8,192.
No test saw it. Now a tile keeps at most 16 MiB, or a larger one 256 bytes a pixel, and the smallest needs 172 MiB a node instead of 499.
Of 13 hard scenes with 180 labels and the default tile, 8 kept their labels and round count, and all converged as before; the worst, `cloud`, took 237 rounds for 165.

**What this costs.** From kept state no step loosens the bound. (The property test of that found one that did: widening a block under a table gave
the lanes beyond the last label too high a message. The bound stayed true, but fell by a few units.) From a cold or partly kept one, a round can end below the last. Reports
give the best bound so far, so a client never sees that, but in a model of more than about 19 megapixels a hard tile converges more slowly
than the same tile would in a small one.

**Sleep** is free: a tile that does not wake leaves no record, and its old one stays valid beside its neighbours' new ones (see
[the seam update](seam-update.md)). The runtime need not even ask it until a neighbour or the directive changes.

**Who wakes.** At first, any tile over the tolerance. In a large job about as many tiles are a little over as are well under, the sum is
fine, and nobody can tell them so: a verdict takes 16 rounds to reach the tiles. If one doubtful spot kept the job going, all of those
tiles ran again. Now, from 1,024 tiles up, a tile wakes only when it is four times over. If the sum does miss, the judge's squeeze takes that
leeway away, at the price of some 20 rounds in which nearly everything sleeps.

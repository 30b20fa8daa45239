# A tree of tiles
<!-- Labeling a grid: How a sea of any width is solved in a few rounds -->

**The problem.** The watershed took 27 rounds at 8192 x 8192 with 180 classes, 32 with five, and more than 65 at 102400 x 102400. Each tile solved its own [cells](coarse-to-fine.md), and news crossed one tile in a round.
So the rounds grew with the bay, and on 400 cores each of them ends with an idle tail.

Figures are single runs on seed 1, on a machine with a load of 80 to 300. Rounds, visits and gaps are exact, and times are not worth much. Gaps without a unit are in nats.

## Where the gap was after round 1
We added up the tiles' gaps by the kind of their chunk, in tiles of 512.

| | Sea, coast and cloud, a sixth of the chunks | Other ground, inside the tiles | Other ground, on the seams |
|---|---|---|---|
| Five classes | 98,900 | 595 | 30 |
| 180 classes | 100,800 | 2,520 | **6,530** |

The first column is the 2.4% that stood still for twenty rounds. The last was a surprise, and has [a page of its own](the-gap-on-the-seams.md).

## The options
| Option | Why not, or why |
|---|---|
| Cells in each tile, with momentum across seams | What we had. About n rounds for n tiles, and one flow through all tiles of a strait never settled |
| No cells: larger tiles, and momentum with the whole area awake | **Not measured.** News still crosses one tile in a round, so its rounds must grow with a sea. The new kernel has that momentum, and serves the areas that are too small for cells |
| Parents as tiles of their own, numbered after the others | All would lie in the last shards, and every writer of outputs would have to skip them |
| **A parent's work is done by the tile in its corner** | Chosen (c5ee0c18). The runtime sees only that one tile in 64 has some seventy neighbours |

A parent takes the cells of 8 x 8 children, side by side. If an area crosses its rim it merges them eight times, and asks its own parent. Advice comes down as labels for the cells and flows for the rim.
That is one pass of nested iteration, and not a cycle. A parent whose areas end within it answers at once, so a cloud does not wait for the sea.

## What it gave
| With the old kernel, so this change alone | Before | After |
|---|---|---|
| Rounds of the watershed with five classes, in tiles of 512 | 28 | 6 |
| The 96 small hard scenes: converged | 73 | 89 |
| Their rounds in all | 5,428 | 2,301 |
| `canal-wins-t64` | 274%, and 13,020 pixels wrong | Converged |
| `strait-t64` | 10.6% | 0.21% |

With the new kernel, and before [its seams' messages were made exact](the-gap-on-the-seams.md):

| | Rounds before | Rounds | Gap after round 1 | After the lifts | At the end |
|---|---|---|---|---|---|
| Five classes, 8192 x 8192 | 32 | 7 | 3.4% | 0.143% | 0.095% |
| 180 classes, 8192 x 8192 | 27 | 8 | 1.0% | 0.133% | 0.084% |
| Five classes, 65536 x 65536, in tiles of 512 | Not run | 9 | 2.4% | 0.112% | 0.091% |
| Coarse scores with many exact ties, two seeds | 27 to 50 | 6, 8 | 3.5%, 3.3% | 0.111%, 0.132% | 0.099%, 0.085% |

With exact messages both small jobs end with their lifts in round 6, at 0.039% and 0.075%. The large job made 1.34 visits for each tile with data, and took 0.24 µs of CPU time a pixel, where the small one took 0.25. Of its 148 MB of borders, the cells that went up from the tiles were 13, and no tile kept a state for its lift.

## Choices that mattered
- **The shore is held, and is no part of a cell.** A cell of 512 pixels would otherwise be mostly land. Only pixels that could as well have another of the tied labels are in the model, and their edges to the others become costs.
- **Cells have a solver of their own,** in floats with labels in the lanes. The old levels were ordinary subproblems, which saved code. But the kernel was being replaced at the same time, and a node needs flows out as well as in.
  It has short steps with momentum, starts from cells four times as large, and usually stops after 32 to 64 sweeps. Its labels come from the same minimum cuts as those of pixels, which is what mended the canals and the maze.
- **Advice has only the rim.** With every flow in it a tile would not have to solve its cells again, but a host's record would be seven times as large.
- **A tile's output lists the rounds of its visits and keeps its advice.** A lifted tile depends on its whole sea, so an audit could not otherwise replay it. Now it replays a few visits, where it replayed every round of a growing cone.
- **Cells are at most 8 pixels wide.** In a window that is nearly all sea, in tiles of 512, cells of 16 left 0.31% after the lifts, and cells of 8 left 0.15% in half the sweeps. The difference was in the labels: the walls between a sea's domains follow weak edges.
- **Round 1's surplus is no longer shared out.** The lifts of an area now fall in the same two rounds, so the job can end before anybody polishes. Instead, in a grid of more than 8 tiles a side, a tile that is less than four times over the tolerance waits until the last lift is due.
  Without that, 59 of 185 tiles came back before the lifts in a job that needed none of those visits.

## What failed, or did nothing
| Idea | Result | Kept |
|---|---|---|
| Growing an area into the blocks beside it that also tie, lest they be held as islands | **A wrong guess** at why single sea tiles kept 550 nats: 0.311% against 0.312% | Yes, as it is cheap. It has yet to earn that |
| Twice the lift's sweeps, with no leeway | 0.67% for 0.31%. The kernel's proof then lost bound in blanks, which was found later | No |
| Full trust in the neighbours' labels for ever after a lift | No difference | No |
| A visit keeps its last proof if the new one is clearly worse | Before, no round after the lifts raised the bound of that window at all. Afterwards the gap fell from 0.153% to 0.125% in four rounds | Yes |
| At most six flows for each face of advice | Under a table a label cannot flow without its kin: `strait-table-t64` ended at 157%, and had ended at 0.57% | Only for Potts |
| 31 labels for any area | A node's worst case took 130 MB, and jobs that ran in 128 MiB were refused. An area that fills its node now has 7 | No |

## What is still missed
- **A map that is mostly sea.** A window of 12288 x 12288 with sea in half of it had 0.154% after its lifts, and 0.139% twelve rounds later. Of its gap, a fifth lay along the rims of the parents, whose flows come from cells that are eight times too large.
  A second layer of parents, shifted by half a square, would solve those rims at full resolution for one more round. It is not built.
- `bay-strong-wins-t64` stalls at 0.46%, where it had 4.4%. `strait-180-t64` and `strait-table-t64` have the right labels and still stall. They use the kernel with labels in its lanes.
- Tiles of 512 took about a fifth less time than those of 256 with 180 classes, and the same with five, in one run each. Their worst case is four times the memory, so the default stays.

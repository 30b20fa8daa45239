# The solver's speed on one thread
<!-- Labeling a grid: Where one thread's time goes -->

**The problem.** One thread must be 100 times faster than two cycles of alpha-expansion, a full 180 x 180 table must cost
at most 10 times Potts, and a cut edge at most 24 bytes a round. At first the mosaic cost about 320, 450, 1,030 and 3,400 ns
a pixel at noise 11, 14, 17 and 24, Venus cost 400 ns a pixel a pass, and an edge of the mixed mosaic about 50 bytes.

The development host ran at a load of 20 to 100, and had no cycle counters. There we trusted the shares of a profile and
exact counts (sweeps, widths, bytes), and times only roughly.

## Where it stood after the first day

On a quiet AMD EPYC with AVX2 and no AVX-512: the whole process, in ns a pixel, alternating with the `baseline` commit.
Medians of three runs (baseline) and six (a8ae4a4).

| `mosaic:1024x1024` | noise 11 | noise 14 | noise 17 | noise 24 |
|---|---|---|---|---|
| baseline | 292 | 468 | 992 | 3,077 |
| a8ae4a4 | 273 | 397 | 789 | 1,479 |

The baseline already has the first two steps below. The three folders of `benches/one_thread.py`, on the same machine:

| Seed | Alpha-expansion | Baseline | a8ae4a4 | Times faster: median | worst |
|---|---|---|---|---|---|
| 7351 | 64,400 | 820 | 599 | 107 | 105 |
| 7352 | 67,500 | 796 | 538 | 125 | 119 |
| 7353 | 65,500 | 827 | 587 | 112 | 101 |

Alpha-expansion ran once for each folder, nine at a time on 32 cores, which may have slowed it a little. On the busy
Xeon the benchmark itself gave 90, 103 and 106. **So the bar is only just met, and on a busy host it can be missed.** The
folder with the hot spot takes half of the time.

## Each bottleneck in turn

1. **A table's message** (77512ed, 159630d). The row kernel cleared a kilobyte and went through memory for each edge.
   Keeping the message in registers halved the time. Then the branches that skip rows cost more than the rows: up to 32
   labels, trying every row is quicker. Tsukuba went from 37 to 6 microseconds a pixel for three rounds, Venus from 46 to 10.
2. **The pass** (159630d). Of about 110 instructions a pixel, 35 were arithmetic, and the rest indices and their checks. A
   constant table of the diagonals, and copies of the kernel for full blocks of 1 to 4 vectors, let the compiler prove
   the indices. With a prefetch of the next block, in the same commit, the whole job took 18 to 27% less.
3. **Hot spots.** Blocks were widened by doubling, up to all labels. See [palettes](palettes.md).
4. **Tables of 180 labels** got palettes too. `benches/full_table.py` gives 3.0 to 5.0 times Potts, over four runs.
5. **Looks** were a third of the time in hot spots. Rounding got the treatment of the pass (386c9a6). Polishing
   visited a pixel up to four times and ran on first labelings that were about to be replaced (ced1128).
6. **Sweeps that were not needed**, and first rounds that missed. See [tile size and sweeps](tile-size-and-sweeps.md).

What is left is flat. On a mixed mosaic with AVX2: the pass kernel 33%, the sides of blocks 8%, survey and costs 14%,
making the scores 8%, rounding 6%, measuring and polishing 5%.

## Border bytes

Bytes a cut edge in a job of one round, which sends three offers for each: round 0's guess, and one from each side.

| | noise 11 | noise 14 | noise 17 | noise 24 | Gap at noise 17, % |
|---|---|---|---|---|---|
| One stream of labels and 16-bit values | 27 | 46 | 75 | 142 | 0.073 |
| Depths below the cap, with like numbers together | 21 | 34 | 50 | 79 | 0.073 |
| And 5 bits for guesses, 7 for tiles that settle at once | 13 | 20 | 30 | 51 | 0.075 |
| **And labels as steps** (hints had been added) | 12 | 18 | 28 | 44 | 0.072 |

The main job's mix of 4:8:3:1 comes to 20. Two windows in `benches/border_bytes.py` gave 18 and 22. **Missed:** a scene that
is hot everywhere (42 to 50), and tiles of 64 on one window of the mosaic (27). After round 1 nothing is rounded, so that
the bound cannot fall.

- Our first rounding cost 0.02% of gap. Offers did not have 0 as their least value, so even the best label was lowered,
  on every edge. Now the least values travel as one exact sum.
- Listing at most 14 labels an offer, with a bit less for each depth, brought hot spots to 27 bytes. But the gap went to
  0.107%, and a second round costs far more than those bytes. A fixed limit of 24 had done the same harm unnoticed, since
  it applied only to huge models. The limit is now on a whole side's bytes (90a6767).
- Rounding guesses to the nearest, not downwards, gained nothing clear. Nor did a frame for each plane (0 to 3%) or listing
  by label instead of by edge (1% better, 19% worse when hot). The highest level of zstd gains 9%; we did not time it.

## What did not work

- **Over-relaxation.** A forward pass may hand on more than the pixel has, since only the backward pass makes the bound.
  An extra 1/16 or 1/32 saved 3 to 9% of the work, and an extra 1/8 did not converge on ordinary data. Not kept.
- **Sweeps along rows and columns**, which help in blanks, cost 5 to 14% more work in noise, and up to 2.4 times as much
  when the backward pass took them too.
- **Kernels for 5 and 6 vectors:** no gain that we could measure.
- **Smooth logits** are not as quick as the mosaic. Their near-ties run along whole borders, so the slack starts at 260 times
  the target, not 15, and round 1 often ends at 0.2 to 0.5%. A larger first budget, more sweeps between looks and earlier cuts
  each left the number of rounds (7 to 15) about as it was.

Not tried: 32 lanes with AVX-512, shuffles for the sides of blocks (at most 7%), and keeping the table between two blocks,
whose messages are about a quarter of a table's time.

## The second day
The host was again at a load of 30 to 70, and a core ran at one of two speeds, as its twin was busy or not. Times here are the least of seven alternating runs.

**We guessed that the pass waits for memory**, since a sheet is 6 to 25 MB. But sweeping 16 blocks over and over was hardly quicker than sweeping 256. It was
instructions: about 65 a pixel, of which 22 were arithmetic. Only after the changes below do wide palettes wait for memory, about 30% of their time.

| Change (7a004b4) | Gain |
|---|---|
| Both offers from one `pavgw` and one difference; no test for edges of strength 0 in a block that has none; one counter for the prefetch; kernels of 5 and 6 vectors after all | A sweep 27% faster, with the next |
| Shuffles between palettes, in place of a word at a time | The whole job 8 to 13%, with the last. Same bits |
| Large tiles aim at 0.8 of the tolerance in round 1, and rounding has a kernel for plain blocks | 5% more. Tile 64 then ended at 0.092%, too near a second round, so small tiles stay at 0.7 |
| A kept message that repeats the one before takes a bit | Keeping was 8% of the time on logits |

**On the quiet EPYC we could not see that gain:** medians of 671 ns before and 659 after, among runs from 612 to 821. Against alpha-expansion it gave 92, 102 and 102 times,
so the bar is still not safely met. We had tuned on a Xeon whose cores were shared, where instructions are what is scarce. We have no profile from the EPYC.

**Borders** (64c1810). An offer need not be told exactly. Any value between the multiplier that the round began with and the offer itself loses nothing unless the
two sides disagree, and round 0's guess may lie anywhere in the middle half of what its two messages allow. So as many labels as possible get one value, and the
others the roundest in their range. We expected to pay in gap, and hardly did. Bytes a cut edge on 768 x 768, and the gap in %:

| | A mixed window | With a hot spot | All hot |
|---|---|---|---|
| Before | 19.4, 0.072 | 30.7, 0.073 | 44.5, 0.074 |
| Ranges for the tiles' offers | 13.7, 0.072 | 22.4, 0.073 | 32.9, 0.074 |
| Ranges for the guess | 12.6, 0.073 | 22.2, 0.073 | 33.0, 0.074 |
| Both, and round numbers | 8.8, 0.073 | 15.9, 0.074 | 24.1, 0.075 |

One more choice for the common value brought hot scenes to 22 or 23. Over 17 scenes of logits, rounds went from 72 to 77 in all.

**Logits are still slower.** Seven scenes took 190 to 2,600 ns a pixel where the mosaic took 330 to 700. Each of their 2 to 6 rounds reads the tile again and sweeps all of it
three times, and the profile of that is flat. What is left after round 1 lies partly at seams, where a strip of 16 pixels cannot see a region of 60, and partly
in rest lanes and labelings inside. Nothing that we tried paid for itself:

| Tried on six scenes | Result |
|---|---|
| Strips of 80 pixels, with 24 sweeps and cuts, and more widening | Three ended in round 1, but the time was about the same |
| Cuts, or widening, as soon as sweeps stall | The same rounds, and up to a fifth more time |
| Ending a round when they stall | More rounds |
| One sweep instead of three after a reload | More rounds |

What should help is a round that reads only the blocks in trouble. A sleeping block needs no scores, only its term of the bound.

## The third day
The host was busier than ever, so choices were made by counting *work*: sweeps and looks, each weighted by its blocks' widths, and reads. The scenes were the three
folders of `one_thread.py --seed 5`, one hot spot, and seven of logits, all of them other seeds than those reported in [the figures](the-first-figures.md#one-machine).

**The gap was the labeling's, not the bound's.** We had always looked at their sum. Printed apart, after 9 sweeps at noise 17 the bound lacked 2,300 and the labeling
over 4,000, against a target of 2,900. Seven more looks, half of that tile's work, then went by while the same forward rounding made the same mistakes in the same blotches.
Half way through a sweep the messages point the other way, so a rounding can start from the other corner at no extra cost. It errs elsewhere, and fusing the two keeps the better of each.

| One change at a time | Work on the mosaic | On five scenes of logits, in all rounds |
|---|---|---|
| Before | 573 | 1,112 |
| **Looks round forward and backward by turns** | 492 | 1,020 |
| Both ways at every look | 506 | 1,126 |
| Troubled blocks wake only neighbours that have slack | 526 | 1,160, in more rounds |
| **The same, but all their neighbours at every third look** | 516 | 1,000 |
| Aiming at 0.9 of the tolerance, not 0.8 (we took 0.85) | 544 | 1,127 |
| The first look after 1, **2** or 4 sweeps, not 3 | 604, 569, 571 | 1,111, 1,068, 1,148 |
| No polishing | 607 | 1,153 |
| Those in bold together, aiming at 0.87 | 437 | 884 |

Polishing now starts only where two labelings differ, which took it from 5% of a hot tile's time to under 1%, and removed its vector tricks. The pass keeps its two shares
in registers, and its prefetch has no loop. Rounding works on a small frame of lanes, since every label that it stored made the compiler load the block's fields again.

**A round that reads only the blocks in trouble.** On logits a later round had slack in about 20 of a tile's 256 blocks, yet read, swept and kept them all. Now a block that
was kept whole also keeps its terms of the bound, the energy and the ceiling, and the strengths on its sides. That is all that its neighbours need of it. It is measured
under the seams' new multipliers, and read only if it wakes. The input's hash is now by block, so a widened block is checked too, which it was not before.
Over five scenes of three or four rounds, that took 23 to 42% off the time, on the busy host.

- **A trap that no test had met:** a sleeper's term rests on the messages that it sent to its left and above, and those lie in the *other* block. If that one comes back as a sketch, the
  term is false. So such a block is read and swept. `blocks_that_are_not_read_keep_the_bound_true` holds it to that. Its first form, which looked for a slack below 0, passed without the fix.
- **Two mistakes reached main.** Unread blocks held a copy of their bytes, and the 16 MiB that this added to a tile's needs made small nodes refuse a small job; they now point into the old state.
  And where the simulator garbles an output, a tile had a state but no labels, and panicked. We had run neither the cluster's tests nor the simulator before landing.
- Yesterday, ending a round when its sweeps stall only gave more rounds. Now that rounds are cheap it saves 8%, if three looks take off less than an eighth. Two looks, or one, did worse.
- A tile that carries a flow, or that still has unrest in round 6, reads everything as before. On 80 hard scenes the same 79 passed before and after (one ran out of our 100 s), in 3,774 and 3,796 rounds.
  Single scenes moved both ways: `strait` from 45 rounds to 21, `bay-wins-t64` from 126 to 231, and `strong-random-t64` now stalls at 0.11% where it had reached 0.09%.
- In a model of over 22 megapixels a tile keeps 12 bytes a pixel, and logits needed 6 to 23. The blocks that do not fit are read again, so the gain there is smaller. We have not measured it.

**Borders.** With tiles of 64, a third of the hot tiles ended round 1 just short of their aim and so sent exact offers, at 2.5 times the bytes, which nobody ever read. Within twice the
tolerance they now send coarse ones. And round 0's guess had been held to the middle half of its range out of caution. The whole range costs next to nothing, and since the tiles' offers
answer the guess, they shrink with it. Some of the saving went into finer offers, which tighten the bound. A hot scene with tiles of 64:

| | Bytes a cut edge | Gap, % |
|---|---|---|
| After the changes above | 30.9 | 0.080 |
| Coarse offers from tiles near their aim | 26.1 | 0.086 |
| That, with zstd at level 9 or 19 | 25.5, 25.0 | 0.086 |
| That, with offers of 6 bits, not 7 | 21.8 in each of two rounds | 0.101 after the first |
| That, with the guess anywhere in its range | 19.8 | 0.084 |
| **And 6 bits for the guess and 9 for offers** | 21.5 | 0.073 |

**What did not pay:** strips of 4 or 5 sweeps, half or twice the claims in a palette's rest lane (better for logits, worse for hot spots), and no cuts in round 1. Writing the two axes of the
rounding kernel as `[0, 1].map(..)` doubled its time, since the compiler did not inline that.

**The result**, on the EPYC: the mosaic takes 17% less time, and logits 35 to 40% less. That is 124 to 132 times alpha-expansion, where we had hoped for 130 on every seed.
Logits of 180 or 21 labels still take 1.3 to 1.9 times the mosaic's time.

**What is left.** On an ordinary folder nearly half the time goes before the first sweep: the kernel's copy of the scores 23%, the survey 16%, their hash 5%. In a hot spot the pass is still 40%. That is on the Xeon. On the EPYC, over all three folders, the pass is 37%, the survey 12%, the copy 7% and rounding 5%.

## What resting blocks cost
The whole suite caught what our sample of hard scenes had not. A model of two labels in tiles of 5 pixels, which had converged in 55 rounds, now stalled at 0.22%
after 224. Of eight such scenes, four had become two to four times slower. We first blamed the looser guess at the seams. To undo that passed the one test, in 199 rounds, and left
the others as slow. Trying each change alone found the cause: a block with no slack of its own was no longer swept, and so passed no multiplier on.

| Rounds on eight seeds | | | | | | | | |
|---|---|---|---|---|---|---|---|---|
| Before blocks could rest (af310e8) | 55 | 30 | 32 | 6 | 21 | 29 | 52 | 24 |
| Resting (932db76) | stalled | 21 | 60 | 6 | 24 | 76 | 205 | 46 |
| Resting only until round 6 (9c3314d) | 55 | 21 | 35 | 6 | 22 | 28 | 47 | 34 |

The scenes are those of `test_two_labels_reach_the_minimum_cut` at strength 150, with the seeds 150 and 1 to 7. A job that ends within five rounds keeps the whole gain.

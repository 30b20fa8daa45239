# The solver's speed on one thread

**The problem.** One thread must be 100 times faster than two cycles of alpha-expansion, a full 180 x 180 table must cost
at most 10 times Potts, and a cut edge at most 24 bytes a round. At first the mosaic cost about 320, 450, 1,030 and 3,400 ns
a pixel at noise 11, 14, 17 and 24, Venus cost 400 ns a pixel a pass, and an edge of the mixed mosaic about 50 bytes.

The development host ran at a load of 20 to 100, and had no cycle counters. There we trusted the shares of a profile and
exact counts (sweeps, widths, bytes), and times only roughly.

## Where it stands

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

# When a job ends
<!-- Labeling a grid: Why a small gap is not enough -->

**The problem.** The global gap is not enough. A decoy that loses by 2% of its boundary can cover 25,000 pixels inside a gap of 0.07%. But where the
relaxation is loose, no local gap need ever close, and a job of 600,000 tiles must not wait long for one of them.

So a job has converged when its gap is within the tolerance and its best labeling had no *doubt*, or when the doubt has stopped falling.

## What is doubt
| Rule for the slack in and around blanks | What happened |
|---|---|
| Any of it, from one unit up | Tsukuba ran for 185 rounds at a gap of 0.02%. A lake was right after 6 rounds, and after 156 was still closing its last 28 units |
| **Only in a wide blank, above a quarter of the tolerance on its own energy plus an eighth of an edge** | Tsukuba 30 rounds, `lake-dots-wins-t64` 48 instead of 337. No lake changed its label |

The allowance must stay under what a decoy can win by. A square with a bonus of 1 that is one pixel larger than it needs to be wins by about four edges.
A tile that is ten times over the tolerance is in doubt too, and so are seams that are being mended (see [rounding](rounding.md)).

## How long to wait
| State | Progress is | Rounds without it |
|---|---|---|
| Gap within, a bad patch | Doubt down by a quarter | 12 |
| Gap within, a blank in doubt | The same | 64, since [a stale scent](flows-through-blanks.md) may need 45 to fade; at first 40 |
| Gap not within | That, or the gap down by 4%, or 1% of it closed by the bound | 40, or 64 with a blank in doubt |
| Gap over 100%, a blank in doubt | The same | 200 |

**Wrong guesses.**
- Patience that grows with the job, half of its rounds so far, for a fall of a fifth. A doubt that falls as `1 / round` meets that for ever, and `hole-linear-t64`
  ran all 1,000 rounds.
- Twelve rounds for a blank too. `lake-noisy-just-loses-t64` then ended in round 40 with a nearly exact bound and the decoy in place. The right label came in
  round 42: a labeling changes as a wave, which needs a phase of steering to itself.
- 1% of the gap from either side. The labelings of a loose model gain that by luck: `ties` ran for 400 rounds and `strong-random` for 437.
- 4% from either side. `strait-t64` then stalled in round 321 with the wrong labels, while its bound was steadily closing 2% in 40 rounds. The right ones come near round 700.
- Forty rounds for a maze. Its bound is nearly exact at once and nothing shows progress, until the label arrives, near round 130 or 180.

**What remains.** `converged` proves the gap, and no more. If a blank's doubt stops falling, the job ends without it being settled; `worst_tile` then shows where.

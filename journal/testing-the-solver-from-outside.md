# Testing the solver from outside
<!-- Checking and measuring: How to know the right answer to a hard scene -->

**The problem.** The mosaic is easy: the first solver closed it to 0.1% in one round. The promise is about scenes that we have
not seen, and is stated against "unsplit TRW-S after 400 sweeps". So we needed that yardstick, and scenes whose right answer is known.

## The yardstick
`tools/trws.c` is plain TRW-S in floats, sharing nothing with the engine. After 10 sweeps on Tsukuba its bound is within 0.01% of the
Middlebury benchmark's own, and after 400 it has that run's final figures (369217.6 and 369252). It costs 20 to 600 seconds on a large scene,
so tests run it only where the engine's gap is above 0.1%.

We expected it to be an easy bar in blanks, since the design's prototype was stuck at 2% in one. Mostly it is not: it reaches a gap
of 0.0005% or less on every large lake that is exactly blank with an even decoy, even when the decoy wins or loses by 2%. It is weak on blanks that reach the image's
edge (0.5 to 0.9%), on scribbles (21%) and among ties (1 to 2%).

## Knowing a blank's optimum
A minimum cut would give it for two labels only, and slowly on a million pixels. We construct it instead (`tools/scenes/blanks.py`), and test the
argument against a minimum cut at small sizes. The argument was wrong twice:
- With noise, a blank that reaches the image's edge has no known optimum: the boundary is free to move, and the noise moves it. The minimum cut showed
  this, and those scenes now have no noise.
- Long stretches of other labels on the shore let the decoy reach the shore for free. The engine showed this, by proving a gap of 0.0001% with
  4,536 "wrong" pixels. The stretches are now short, and a test covers them.

## What the scenes found
The first solver never gave a false bound (3,400 random models with certificates), but 29 of 69 small hard scenes missed the bar or ran out of
their 15 seconds. The same scenes as one tile were right, where we tried them, so the seams were at fault. There were three causes.

1. **Belief drained to the bottom right.** The forward pass gave a pixel's whole share to the seams ahead, and left nothing to carry back.
   The smallest case was a chain of three pixels in tiles of one: exact bound, wrong labels. Offering half made all chains right, and took the
   worst excess over the LP with 4-pixel tiles from 4.4% to 1.8%.
2. **A tile without slack slept, though it was the pipe for another tile's flow.** Rounds, or the gap when stopped, with 64-pixel tiles:

   | Scene | Tiles sleep | None sleeps | And each spends its 12 sweeps |
   |---|---|---|---|
   | lake-just-wins | 651 rounds | 89 | 57 |
   | bay-loses | stalled, wrong label | 400 | 128 |
   | bay-wins | stalled at 1.55% | 0.49% after 14 s | 0.23% after 14 s |

   Our first guess had been that the even handshake was too slow, being diffusion. Giving all of a seam's belief to one side for 8 rounds, then
   to the other, did not help the bays while tiles slept.
3. **Plateaus.** In `beacon` and `maze` the bound is nearly exact at once, and the labels sit among ties. Of what we tried, only that alternation moved them.

They also found a fault outside the solver. One job in some 500, in one process on a loaded machine, ended with "the log of shard 7 cannot
restore it". Suspending the process over and over made that 55 in 72. Seven long pauses early in the job did not show it; many short ones do,
and are now a test.

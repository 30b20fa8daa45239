# Auditing an answer that is too large for a certificate
<!-- Checking and measuring: How to check a proof of 115 TB -->

The main job's certificate would take 115 TB, and its tiles keep no messages. We wanted to check any one tile from
outside, at any time after the job, and at no cost to the job.

## What a client can get

| Option | Why, or why not |
|---|---|
| Nodes save the multipliers of sampled tiles | 190 MB a tile, and a sample that the engine knows in advance proves little |
| A new request that returns notes and borders | A finished job's log is folded down to its outputs, so they are gone |
| Each output carries its tile's partial sums | Leaves out the seams: their terms are made from two tiles' borders, after both outputs |
| **Each output carries its round, and a hash of its note and borders** | Chosen: 17 bytes a tile, and no change to the protocol |

The client replays the light cones of the tile and its four neighbours, and insists that all five outputs equal the
saved ones. It then has the very inputs of the tile's tally, seams included. That these are the committed figures is
tested by auditing every tile of small jobs: the parts add up to the reported score and bound exactly.

Knowing the round keeps the cone small: most tiles work only in round 1, however long the job. After round 16 the
judge's directives reach the tiles, so the cone is the whole grid, and `seamline audit` refuses.

Certificates used to give the ends of a cut edge their offers less a constant. That cancels in the whole sum but not in
one tile's part, so now they get the offers themselves.

## Measured

`mosaic:4096x4096,seed=7` on three local nodes: 20 tiles and 20 windows in 26 CPU seconds, 36 s on one core of a busy
machine. Scores are equal to the unit. The multipliers prove a bound about 100 tighter a tile than the committed one,
which is what we expect from borders whose offers are rounded down.

## Wrong guesses

- **The gap of the sample.** The tool first printed one, and five tiles gave -0.028%. Multipliers move score across
  seams, so only the sum over all tiles must have its bound above its score. It is no longer printed.
- **"The seams show."** Wrong pixels come in blotches, and vary too much from line to line to show a seam. So we also
  counted *false borders*: neighbours with different labels and the same truth. Seams had 2.7% against 1.4 to 2.0% at
  other lines. But every second seam lies on a border of the mosaic's districts, where its noise jumps. The control was
  the same model with tiles of 1,360 pixels, which has no seams on those lines:

  | False borders at lines that are | tile 256 | tile 1,360 |
  |---|---|---|
  | multiples of 512 (district borders) | 3.79% | 3.40% |
  | odd multiples of 256 | 1.81% | 1.58% |
  | other multiples of 8 | 1.61% | 1.61% |

  So most of it was the model, and the tool leaves district borders out. The rest is real: a seam has about an eighth
  more false borders than it would have had, on 1 edge in 256.
- **Unconnected tiles as the test that must fail.** They add up to 3 points of false borders, and a hundred small windows
  have a noise of 0.6, so the check missed them more often than not. Its test now doctors a seam instead. The sample
  finds gross seams only; `tests/test_splitting.py` finds fine ones, against the unsplit solver.

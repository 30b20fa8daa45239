# The price of a seam's proof, and of the rest
<!-- Labeling a grid: Why the mosaic had become slower than in 0.3.0, and why the other jobs still miss their bars -->

**The problem.** The mosaic took 1.10 times the CPU time of 0.3.0, and four real jobs missed their bars.

Times are single runs on a Zen 5 at a load of over 150. Programs that are compared ran together on one core, so that they met the same neighbours.

## The mosaic
A profile of the whole command had 14.7% in coding the splits that [a map keeps](a-map-that-keeps-its-proof.md), which is 7 µs for each edge. The coder anchored the worst label, looked at all 180 again, and so on, since under a table an anchor draws its kin along.
Under Potts it cannot. So all labels that are out are now anchored in one pass. An edge whose two ends both give some label nothing needs no message at all, under a table too.
With both, which we did not time apart, the proof takes 1.0%. The mosaic went from 1.10 of 0.3.0's time to 0.92.

## What gained nothing that we could measure
The other profiles are flat. In the five-class watershed no function has more than 7%.

| Tried | Result |
|---|---|
| A group with one candidate skips its screening; cells are made while their weights are read; strips are not hashed, and look for flat blocks once; the test for flatness skips labels without a plane; smaller lists in moves | Together they about pay for [the dither](stalls-in-a-sea.md). The watershed, the survey and both learned jobs are within 4% of before. Kept, as they do less |
| An aim of 0.84 for 0.7 | 15% fewer sweeps under learned weights, and a round more on the watershed |
| Strips to three times the gap | More sweeps, and a gap of 0.090% for 0.069% |
| Twice the leeway in lifts | A round more |
| Narrower first palettes, in four ways; later widening, in two | Up to 13% more sweeps, and never a gain beyond the noise |
| Three sweeps in a window's second turn | 17% fewer sweeps under learned weights, and 3 to 5% more elsewhere |

**A wrong guess** was that the logits' five rounds made them slow. Two fifths of that job was reading: an uncompressed TIFF had been given no cache, so its cells went to the disk and back.

What is left that is large: strips cover 42% as many cells as a tile of 256 itself, since an upright one fills half its lanes. A cell with one label still gets two planes. With 180 noisy labels, sweeps are a quarter to two fifths of the time, and no plane is ever dropped again.

## The seams' trace in tiles of 512
`benches/seam_trace.py` counts the pixels beside the seams that differ from a nearly exact map, in 2048 x 2048 pixels at the default gap. Of all pixels, 24,540 lie there.

| Job and seed | 0.3.0 | The same lines in one piece | Now | In one piece | Wrong anywhere: 0.3.0, now |
|---|---|---|---|---|---|
| Logits, 567686 | 39 | 0 | 34 | 0 | 362, 566 |
| Logits, 88123 | 32 | 6 | 29 | 0 | 1,236, 1,658 |
| Mosaic, 88123 | 79 | 68 | **105** | 68 | 10,654, 10,442 |
| Watershed with 180 classes, 40961 | 17 | 8 | **56** | 19 | 1,159, 2,361 |

So two of four leave more trace than 0.3.0 did, though it is a few dozen pixels. We did not look for the cause. The first suspect is that strips of this length no longer reach beyond their seam's ends.

## CPU time hid a worse loss
`benches/features.py` takes wall times, on eight threads. With b374f23c on a quiet machine, the mosaic at 4096 x 4096 took 2.10 and 1.96 times as long as with 0.3.0, where CPU time had said 1.10. A third run passed its time limit and gave no figures.
One thread proved all seams of an array, after the last round. They are now proved in batches on up to eight. Our first try started those threads in the solver's crate, which its lints forbid, so the writer supplies them.
Together with the cheaper proof, which was not timed apart, the ratio is 1.08, and 1.23 in the worst of three pairs.

On large inputs no other feature took more than 1.25 times as long. Small jobs of a tenth of a second took up to 0.04 s longer. Labeling speckled logits had gained little, since a third of that job decodes LZW.

## On all cores
With 7936709c, the watershed with 180 classes takes 6 rounds at 16384 x 16384 and 8 at 65536 x 65536, where a pixel costs 1.08 times as much (seed 73019, one run each). At the smaller size 32 threads are 76 to 77% busy in three runs of 4.5 s, which misses 85%.

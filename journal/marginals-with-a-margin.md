# Marginals with a margin
<!-- Marginals and learning on grids: How marginals do without a state, and without passes over pixels that have settled -->

**The problem.** The marginals of 512 x 512 pixels took 572 passes over every pixel on the mosaic, and 1,384 and 2,287 on a real network's logits of 5 and 180 classes. Nearly all pixels had settled after twenty.
Every tile also kept 4 bytes for each score, which is 29 TB for 40 gigapixels. A prototype had shown that pixels can sleep, and that a tile with a margin finds nearly the beliefs of the whole. It had no way to go on where the margin is too narrow.

## The design
Belief propagation with sleeping pixels only *proposes* multipliers. The old passes take them, and find the beliefs, the disagreement and the bound, so no new arithmetic has to be trusted.

| Question | Options | Choice |
|---|---|---|
| The bound in round 0, when nothing has crossed a seam yet | Solve twice; keep a state for a round; or settle afterwards | Afterwards. A tile notes the cavities that it assumed, its neighbour publishes those that left, and the partial sums pay the greatest ratio |
| 180 labels in 56 bytes | Drop the tail; or raise it to a ceiling | The ceiling, or the ratio would be unbounded. But it would distort beliefs at borders, so only the bound's chains start from it, in one more pass |
| Where tiles disagree | Solve again with a wider margin; fall back for the whole job; or iterate there | Iterate, by the old passes. A wider margin has no limit in memory, and one hard spot must not cost a whole map its gain |
| How closely two margins must agree | The tolerance; or five times it | Five times, reported apart as `overlap`. The old measure is of one step. This one is the difference of two whole errors |

## What was tried
Passes for each pixel, counting an update as one, and the disagreement of round 1. The models are 288 x 288 of the mosaic at T = 50, 512 x 512 of five logits, and two crops of 180 logits, with edges of up to 5 nats.

| Pixels wake | Mosaic | 5 logits | 180 logits |
|---|---|---|---|
| When a neighbour's belief has moved by 5e-5 (a3b3add7) | 47; 0.0008 | 183; 0.012 | 386 and 679 |
| The same, with 8 half sweeps of a patch and not 16 | 38; 0.0009 | | |
| The same, with messages over-relaxed by 0.3 to 0.85 | 1,318 or more; 0.95 | 2,049 or more; 1.0 | 2,292 or more |
| When a message would move their own belief by 2e-5 | 77; 0.0001 | 252; 0.008 | |
| **By 1e-4 to 1.5e-4** | 49; 0.0009 | 155; 0.029 | 255 and 571 |

Over-relaxation excites the mode in which two pixels reflect a message, and nothing ever sleeps. The second rule costs the mosaic a quarter more updates, but wins on the hard models, writes only what has changed, and needs no copy of the belief, which saves a sixth of the memory.

I expected a tighter limit to spare real logits the passes. It does not: a tenth of the limit left 0.008 of 0.029. Presumably small residuals add up along a stiff chain. Those tiles take 10 to 30 rounds of passes with momentum.
Stopping the propagation after 100 updates a pixel instead of 400 took 713 passes instead of 255. Only 5.5 of the mosaic's 12 vectors of labels can change a message, so I expected half the time from skipping the others. It took 7.6 s instead of 8.1, which is within the noise, and was removed (065d6f22).

## Figures
CPU seconds of one thread for 512 x 512 pixels, on a machine with four or more runnable threads for each core.

| Model | Passes before | Now | Seconds before | Now | Greatest change of a belief |
|---|---|---|---|---|---|
| Mosaic, T = 50 | 572 | 55 | 47.3 | 8.1 | 0.0007 |
| 5 logits | 1,384 | 156 | 22.1 | 3.1 | 0.0008 |
| 180 logits | 2,287 | 774 | 342 | 118 | 0.0074 |

The aims were a tenth on the mosaic and a quarter on real logits, so **the first and the last row miss**. Propagation is 63% of the mosaic's time. An update there costs about twice a pass's, presumably since a pixel's 3.8 kB do not stay in a shared cache.

A first build spent a third of its time in calls, because a closure over vectors was not inlined and so had no AVX-512.

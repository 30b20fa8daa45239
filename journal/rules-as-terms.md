# Rules as terms of the model
<!-- Data in and out: How do an area of interest, a legend's rules and an earlier map enter a model without weakening its proof? -->

**The problem.** Users could not say that a class is rare, that roads are thin, that two classes never touch, or that little changes in a year. Each is now a grid around the model's own, so jobs without them run no new code.

## Pixels
A bias and a change cost are added to the planes as floats. Bytes could not hold them, so with many classes a job loses the saving of its absent planes. With five it cost nothing measurable. They have since moved [beside the bytes](one-form-of-scores.md).

An area of interest could have been a mask inside the raster readers. Learned features would then lose their surroundings at the outline, so it cuts the finished planes instead. For plain scores the reports equal those of a raster without data outside, bit for bit.

## Borders
| A border between classes with the factors a and b costs | Verdict |
|---|---|
| min(a, b), or a b | Below a half, two borders with a sliver of that class between them are cheaper than one |
| **(a + b) / 2** | A metric, so nothing gains by slipping in |

An edge has 27 bits for its strength and its penalty together, and a forbidden pair takes 6 to 10 of them.

| Tried | Result |
|---|---|
| 64 times the strongest edge, with strengths of at least 1/64 | At a razor-sharp guide that is 5 nats, less than a sliver of a third class: 197 of 210 such edges stayed |
| 400 nats, with strengths rounded up to 32 or 256 levels, and the other bits for the table (d6dd9e6d) | The edges went. But a fuzzer found a labeling above the bound (71,254 against 71,181): rounding up had changed the model, even for a mere factor |
| **An exact table in hundredths, with strengths rounded down and the loss counted** | The bound holds. Only the floor of 1/32 remains, as a documented part of `never_beside` |

Either rule makes a table that only the older kernel takes. On 8.4 megapixels of Dubai a job of 2.9 processor seconds took 32 with a factor, and 88 with a forbidden pair. The factors form a star-shaped tree, which the faster kernel could learn.

## The cost of change
`benches/two_dates.py` changes the light, and copies annotated squares onto ground of another class. The cost was chosen on scenes 4 and 6. Each cell has the false change, and the share of planted pixels that were found.

| Cost | `--guide` | Learned weights |
|---|---|---|
| 0 | 3.01%, 66.9% | 7.68%, 65.0% |
| 0.25 | 1.09%, 65.1% | 5.28%, 62.6% |
| **0.5** | 0.40%, 62.7% | 3.74%, 59.1% |
| 1 | 0.10%, 58.1% | 1.93%, 53.2% |
| 2, the first guess | 0.01%, 42.7% | 0.70%, 40.7% |
| Test scenes, 0 | 4.81%, 87.5% | 13.05%, 88.3% |
| Test scenes, 0.5 | 0.89%, 81.3% | 7.18%, 81.4% |

The aim was to halve false change and find nine tenths of planted change. No cost finds that much, since even a job without an earlier map does not. Of what such a job finds, 93% and 92% are kept. With weights, false change on the test scenes fell by 45%, a miss.

Lower costs were tried later, on scenes 3, 4, 6 and 7. With 0.15, 0.25, 0.35 and 0.5, false change fell by 42%, 59%, 72% and 84%, and 98%, 97%, 96% and 94% of the change that is found without an earlier map were kept.
The default stays: a harsher change of light needs the room, and with weights 0.7 already keeps only 86%.

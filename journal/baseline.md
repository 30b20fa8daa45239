# The baseline
<!-- Checking and measuring: What real machines showed -->

The tag `baseline` is commit `d801515`, the first that we ran from start to finish on separate machines. Later versions are measured against it.

| | |
|---|---|
| Job | `mosaic:16000x16000,seed=101`, default settings, three replicas |
| Machines | 16 virtual machines of one core (AMD EPYC, Zen 5, on shared hosts) and 4 GiB |
| Submission to the last saved round | 334.7 s, 12 rounds, 51 sweeps a pixel |
| Gap | 0.114% after round 1 (15 s), 0.086% after round 2 (29 s), 0.062% at the end |
| Border bytes; all bytes between nodes | 421 MB; 8.1 GB |

It was within the tolerance after 29 s and went on for five minutes. Every run before it had been on one machine and under 19 megapixels, where
none of the limits for huge models apply. The causes were the [limit on an offer](seam-update.md#limiting-an-offer) and
[who wakes](what-a-tile-keeps.md). The lesson: a rule that only large models meet needs a large model in the first hour.

The figures against later commits are in [the first figures](the-first-figures.md).

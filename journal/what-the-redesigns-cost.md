# What the redesigns cost
<!-- Checking and measuring: Whether the log beside OUT, tagged records and the checks of inputs made anything slower -->

The fixes of 0.3.0 [made a raster three times as slow](what-the-fixes-cost.md), and that was measured only afterwards. So `benches/features.py` now times every feature through each interface, beside another build.

These are three runs of it on fresh seeds, on a quiet AMD EPYC with 32 cores: d14606c8 by turns with 38deda38, with 8 threads or four nodes of two.
That commit has the new publishing, recovery, disk format, refusals and confidence. The changes were not timed one at a time. Each cell has the three ratios of the times, new over old, on the large input.

| Feature | Command | Cluster |
|---|---|---|
| **Label with weights** | **1.66, 1.65, 1.65** | **1.62, 1.53, 1.60** |
| `predict`, from Python | 1.27, 1.17, 1.08 | |
| Label a graph | 1.19, 0.96, 1.11 | 1.04, 1.43, 1.07 |
| Learn from scenes | 1.05, 1.02, 1.08 | 1.03, 1.06, 1.10 |
| Label a Zarr | 1.00, 1.04, 1.03 | 1.07, 1.05, 1.14 |
| Label the mosaic | 1.03, 0.95, 1.15 | 0.98, 1.12, 1.00 |
| Marginals of a graph | 0.99, 0.99, 1.06 | 1.06, 1.00, 0.97 |
| Learn from a graph | 1.04, 0.98, 0.96 | 1.05, 1.09, 1.00 |
| Marginals of a grid | 0.88, 0.94, 0.87 | 0.93, 0.87, 0.84 |
| Label with a confidence | 0.82, 0.90, 0.88 | 0.93, 0.93, 0.86 |
| Label a GeoTIFF | 0.83, 0.77, 0.80 | 0.84, 0.88, 0.76 |

Python's ratios follow the command's. Small jobs of about 0.1 s mostly take 0.01 to 0.03 s longer.

**Labeling with weights costs 0.9 s more.** We suspect the check of the features' units, which reads up to 64 windows on one thread, and so decodes every block of a 2048 x 2048 COG before the first tile begins. That has not been profiled.
We do not know why GeoTIFFs became quicker; nothing was meant to do that.

The benchmark also shows an old oddity: ten rounds of marginals take 6 s on a graph of 2,048 variables, and 3 s on one of 16,384.

# Percent, small maps of labels, and collars of zeros

**How it showed.** Three mistakes gave a wrong map with exit code 0. One band of percent that seldom nears 100, and a small map of labels, were read as the bytes of a rare class, which gives a map of one class. The collar of zeros that plain `gdalwarp` leaves around logits got a class.

**What could be told apart, and is now refused.**

| Evidence | Where it is read |
|---|---|
| The band's unit is `%`, and no byte lies from 101 to 250 | A GeoTIFF's metadata, its `.aux.xml`, a VRT, and CF's `units` |
| The band names its values, and never reaches a half | Palettes and `CategoryNames` in an `.aux.xml` or a VRT, and CF's `flag_meanings` |
| Three corners hold only zeros, and the middle does not | Four pixels along either side of each corner. A turned or cropped scene leaves all four corners empty, however slight the turn. A sound raster of logits pays for two more blocks |

The earlier rules looked only at the values of a sample, which begins in the middle and so never met a collar.

**Why the rest has no fix.** A reader is a function of the bytes and the options. Each mistake below has a sound input with the same bytes and options, and another right map. So whatever the reader does is wrong for one of the two, a refusal included.

| Mistake, and its right map | The sound input with the same bytes, and its right map |
|---|---|
| The probability *p* in percent, with no unit: the class wherever *p* is above a half | The probability 100 *p* / 255 in bytes, as `predict` writes them: the class is nowhere |
| The labels 2 and 3, with no palette or names: no map at all | The probabilities 2 / 255 and 3 / 255: the class is nowhere |
| A margin of zeros along one side, as `gdalwarp -te` leaves: holes | A cloud over that side, marked by zeros as the manual says: the labels of its shore. GDAL sees data there too |

To refuse every such input would stop each tile of a batch in which a class is rare: [one sound band in ten](../refusing-by-look.md#percent) ends between 51 and 100. The rule for corners has a sound twin too, a cloud over three corners that spares the middle, but that is rare, and `--trust-input` lets it pass.

**Tests.** `test_inputs_with_the_bytes_of_a_mistake_can_be_sound` writes the first two pairs and compares their files. The third is "logits under a cloud along a side" in the same file, which also has a test for each new refusal.

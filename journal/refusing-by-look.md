# Refusing input by the look of its values
<!-- Data in and out: When do a raster's values show that it is not what it is given as -->

## The problem

A review with ordinary files found maps that were wrong with exit code 0. One band of percent gave a map of one class. So did three classes in bytes after `gdalwarp -dstalpha`, and a sigmoid that was called a logit. Each file was legal, and only its values gave it away. The one check that we had was a warning, which looked at 17 x 17 pixels in the middle, and said nothing for one band or for a middle without data.

A refusal has a price too: a batch of ten thousand tiles has deserts, empty tiles and rare classes in it. So a rule may refuse only what is nearly certain, and `--trust-input` overrules it.

## What to look at

| Option | Why, or why not |
|---|---|
| The middle | It is often a hole |
| Every pixel, as the job reads it | A tile cannot judge alone, and the verdict would come after the work |
| 64 fixed windows, as for a guide | Every sound job would decode 64 blocks, and a nearly empty tile still passes |
| **Squares of 256 pixels, until every question is settled** | Chosen. Each rule says sound, open or mistaken. Most rasters are sound after one square. Otherwise it goes on, in steps of the golden section, to 256 squares, or with many bands to as few as 16 |

A `--window` is sampled first, and the whole raster only if that settles nothing. Processor time of `--dry-run`, as the median of five on a busy machine, in the optimised development build:

| Raster of bytes | Without the sample | With it |
|---|---|---|
| 5 classes, 2048 x 2048 | 15 ms | 19 ms |
| 180 classes, 1024 x 1024 | 14 ms | 114 ms |
| One rare class, 6144 x 6144, which stays open to the end | 11 ms | 393 ms |

## The rules

We cut the Dubai network's 16 scenes into 64 cases (two chips of 64 pixels, one of 256, and the whole), and wrote each rightly and wrongly. Two rules were changed after a first run on these cases, so their figures are not from held-out data.

| Mistake | Refused if | Wrong, refused | Sound, refused |
|---|---|---|---|
| A softmax as logits | 90% of the pixels add up to 1, 100, 255, 1,000, 10,000 or 65,535, within 2% and their rounding. One-hot pixels do not count | 64 of 64 as floats, 63 as bytes | 0 of 64 |
| Sigmoids as logits | All lie from 0 to 1, on both sides of a half, and the first or last twentieth holds twice what the fourth from that end does | 64 of 64 | 0 of 64 |
| One sigmoid as a logit | It varies, is never negative, and ends at 1, or spans 100 or 255 | 64 of 64 | 0 of 64 |
| Shifted logits as probabilities | In 95% of the pixels no class has less than a quarter of the best, and the sums vary | 58 of 64 | 0 of 128 |
| One band of percent | See below. These figures are from before its last clause | 113 of 216 | 0 of 320 |
| One band of 0 and 1 | It holds a 1, and nothing from 2 to 254 | By definition | **10 of 320** |
| Classes last, with unnamed axes | Neighbours would agree on the best class three times as often that way, and at least 15% of the time | 44 of 48 | 0 of 48 |
| An alpha as a class | The other bands add up by themselves in 90% of its lit pixels; or 99% of it is clear or opaque, with a rival of 64 or more in a tenth | Made-up files only | 0 of 192 |
| A stale `valid_range` | More than 32 different values lie outside it | Made-up files only | |

The ten false refusals are all chips of 64 pixels in which a class never reaches 0.6%. Its bytes are then 0 and 1 in coherent patches, and nothing tells that from a mask. None of the 160 larger cases was refused.

### Percent

Percent and a rare class overlap, so every rule misses some or refuses some. This is from NumPy, on more chips of the same scenes. Percent counts only where some pixel is above 50, since the map is otherwise right anyway.

| Nothing is above 100, and | Sound, of 1,040 | Percent in whole scenes, of 80 | In chips, of 549 |
|---|---|---|---|
| Something is above 50 | 119 | 80 | 549 |
| Something is above 85 | 34 | 62 | 372 |
| 16 pixels are above 85 | 5 | 62 | 340 |
| Those are also a fifth of the pixels above 50 (a34ffce0) | 0 | 36 | 218 |
| That, or 128 pixels are above 85 | 0 | 59 | 290 |
| **64 pixels are above 90, or 16 that are an eighth of those above 50** | 0 | 57 | 238 |

The last two are close. We took the one that lets a band pass which ends at 90. The percent that it misses belongs to a class of which the network is nowhere sure, and that still gives a map without the class.

A second search used 23 cuts of each scene, and so 1,840 sound bands, of which 192 end between 51 and 100. Each row adds to the rule above. The last column weighs each band of percent by its pixels above 50, which are those that the map gets wrong.

| Also refused if | Sound, of 1,840 | Percent, of 1,061 | Its wrong pixels |
|---|---|---|---|
| Nothing more | 0 | 473 | 92% |
| Anything is above 50 | 192 | 1,061 | 100% |
| Anything is above 90 | 38 | 585 | 96% |
| 1,024 pixels are above 50 | 2 | 699 | 99% |
| 512 are above 75 | 0 | 602 | 98% |
| 128 are above 70, and neighbours differ less there than around 50, as a sigmoid's do near its end | 2 | 754 | 99% |
| **One is above 90, and 256 are above 80** | 0 | 556 | 96% |

On fresh cuts of the same scenes, the last row raised the refusals from 471 to 543 of 1,092, and refused no sound band. The three rules before the last catch more, but refuse a band that levels off at 0.3, as that of a network which is never sure does, or the mean of three of which one sees the class.

No rule can catch all. A probability *p* in percent and the probability 0.39 *p* out of 255 are the same bytes, so only a belief about networks separates them. To refuse all that ends between 51 and 100 would stop one sound band in ten.

### A map of classes as one probability

Its codes are low, so it gave a map of one class. A probability with so few values passes through each on its way to the next, while any class may border on any other. So we count the places in a row where three equal pixels meet three others, and refuse if 64 of them, and a tenth of all, skip a value that occurs elsewhere. This is from NumPy, on the fresh cuts:

| Input | Whole scenes | Chips of 256 | Chips of 64 |
|---|---|---|---|
| The network's best class, where there are two or more | 16 of 16 | 76 of 94 | 21 of 208 |
| Sound bands | 0 of 80 | 0 of 480 | 0 of 1,280 |
| Sound bands, enlarged 3, 8 or 16 times by repeating pixels | 0 of 240 | 9 of 1,440 | 181 of 3,840 |

We had expected flat patches to be proof enough, but an enlarged probability has them too. With up to 32 values, a quarter of those that were enlarged 8 or 16 times were refused. So a raster without single pixels may have only 8 values, and any other 24. Two classes have no value to skip, and pass unless they are 0 and 1. Codes above 100 end the sample, and pass too.

## What is read, and not refused

- **An alpha after three probabilities** has one meaning. The verdict is stored in the job's description, so nodes do not sample. If the sample meets no data, the band stays a class, and the first pixel that contradicts this ends the job.
- **A pixel whose probabilities are all 0** is a hole. This needs no sample, but any raster of probabilities may now have holes. Labeling took 3.56 s before and 3.58 s after with 180 classes, and 16.4 s and 14.1 s with five, which is within that machine's noise.
  The nodata value meets no class: a map of 256 declares none, and a legend with the code 255 has 16 bits, as before. But xarray now shows a Zarr's labels as floats. To declare the value only where a hole turns up, the publisher would have to know of the holes in pieces that an earlier publisher has stored, and nothing records those.
- **Logits that are all 0** stay data, although a plain `gdalwarp` leaves such a collar. It is also how one says that a cloud hides the ground. Only zeros in three corners [are refused](bugs/percent-labels-and-collars.md).

## Wrong guesses

- We tuned the first rules on made-up logits, which are sure everywhere. On the real network the rule for sigmoids, which wanted values above 0.9, caught 0 of 64, and that for percent 36 of 80.
- Five logits around 20 add up to about 100. A total other than 1 now counts only if some pixels favour a class by a factor of two.
- Heeding CF's `valid_range` made a new wrong answer. xarray keeps attributes through arithmetic, so `np.log(p)` became all holes. Hence the last rule.
- Shapes alone cannot find classes that come last: (180, 128, 24) is a sound strip, and (128, 128, 180) a mistake.
- A `BAYES` row need not add up to 1, since evidence may be worked into the tables. Only more than 1 is refused, which a shuffled table has wherever another row falls short.

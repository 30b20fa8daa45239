# Resampling as it is read
<!-- Data in and out: How do inputs in several CRSs and resolutions become one map, without a copy and with the same bits everywhere? -->

**The problem.** A country's scores lie in several UTM zones, behind a catalogue, and seldom on the image's grid. Seamline refused all of that, and advised a warped copy of everything.

## The design

A resampled raster is a stack of *layers*. Each is an ordinary raster with a *lattice*, which says where the map's pixels lie in it. The files of a list or a catalogue that share a grid are one layer.

| Question | Options | Chosen, and why |
|---|---|---|
| What is resampled? | Each file, as `gdalwarp` does | It clamps at every file's border, and needs a second mosaic with its own manifest, masks and names |
| | **The mosaic of each grid** | Manifests, hints, intents, copies and access rules work as they are. The price is that files of two grids cannot alternate in the order of overlaps |
| When are bands, holes and looks settled? | On the resampled values | An undeclared -9999 and a collar of zeros would be blended before anybody saw them |
| | **For each layer, before** | Five methods of `Raster` pass the question on |
| The lattice | Bilinear on a fixed mesh | By arithmetic, 1/32 of a pixel at 1 m needs a node every 2 km or so: 3 million nodes for the United States |
| | **Bicubic patches that are split until they fit** | The error falls with the fourth power of the side. Poles and the world's edge split only their own patches |
| The date line | Split the patches along the tear | A patch for each pixel of the line |
| | **Unwind x within a patch, and emit it once for each turn that meets the source** | It serves degrees and the cylindrical projections |
| Are resampled blocks cached? | **No** | The scores' cells are cached already, and the layers' blocks too |
| A logit of minus infinity | Blend it | Two neighbours that rule out each other's classes then rule out all |
| | **It stays in its own pixel** | The nearest pixel's best class is always allowed |
| Which files does a window open? | Sample the guide in all items, as for a VRT | It opens files all over the country |
| | **Only the items near it** | The guide's contrast is then the window's own. An update's focus leaves nothing out, since it must find the same layers |

## The projection library

`proj-core` and `proj-wkt` 0.13.1 are pure Rust, need Rust 1.85, and carry the EPSG registry in 1.1 MB. PROJ itself needs CMake, SQLite and its database beside the program, and `proj4rs` has no registry of datum changes. Neither of those was tried.

We had guessed that the formulas would be the risk. They agreed with PROJ to a millimetre nearly everywhere. **All the wrong answers came from choosing and parsing,** and only sweeps found them.

The first sweep took each projected and geographic CRS of the registry to the UTM zone at the middle of its area, against pyproj 3.7.2. Of 5,853, 4,924 agreed to half a metre and 414 were refused. Another 404 differed from an operation of known accuracy, nearly all by less than the two operations' accuracies. The second sweep wrote up to eight projections of each method without their codes, in four dialects.

| What the library did | Error | Now |
|---|---|---|
| Ranked an operation without a stated accuracy first, for Swiss LV03 | 17.9 km | Such operations are never used |
| Used a sample of 240 kB under the name of Canada's datum grid | 6.8 m, in Kansas | No grid is ever loaded |
| Took a change of datum from another region, for Beijing 1954 and others | Up to 444 m from PROJ, which shifts nothing there | The operation's area must hold the place |
| Took Ocotepeque to NAD27 for Ocotepeque to WGS 84 | 357 m | It is excluded by name |
| Passed over "Easting at false origin" in WKT 2 | 796 km | It is respelt |
| Misread Krovak, the equidistant cylindrical, the stereographic, Cassini, and a conic of one parallel in a PROJ string | 150 m to 8,000 km | Without an EPSG code, only listed methods are read |
| Wrote a polar stereographic and two conics as the WKT of other CRSs | 4 to 399 km | Its writer is not used, so `--crs` takes no PROJ string |
| Did not know GDAL's name for Albers | A refusal | It is respelt |

Three CRSs of Camacupa 1948 still differ from PROJ by about 340 m at the middle of their areas. There PROJ shifts nothing, and calls that a ballpark offset, while we take a registered change of datum. That one had been withdrawn, and [is no longer used](bugs/KN3-a-withdrawn-change-of-datum.md).

**Datum grids.** To refuse whenever a grid would be better refuses NAD83 against WGS 84, which is stated to 4 m and is the commonest pair in the United States. So only a change that is stated to be worse than 4 m, and than a pixel, is refused. Two modern datums without any operation, such as China's and WGS 84, are taken to be the same, as in PROJ.

## Figures

All are of the `quick` profile, on a machine that was overloaded three to five times. Processor times are good to perhaps a tenth.

**Positions.** We resampled ramps between UTM and 20 other CRSs, both ways, at 1 m and 30 m, against `gdalwarp -et 0` of GDAL 3.6.2. Four were across the date line. Seventeen stayed within 0.001 pixels. At 1 m, the Czech and Belgian grids differed by 0.055, and German DHDN by 0.66, for which that GDAL had a datum grid. Two more, in feet and in Mercator, reached 0.24 in one direction, where our test had made the source finer, so that we averaged and GDAL was told not to.

**252 overlapping COGs in two zones,** from Dubai's U-Net, as STAC items with `--like`: 99.82% of the labels equal those of `gdalwarp`'s copy, and the mean IoU is 0.5558 against 0.5557. Scores at 8 m under the image at 1 m reach a mean IoU of **0.536**.

**Time.** These are processor seconds of whole commands with a guide, on one thread, by turns. The watersheds have 3072 x 3072 pixels and the new seed 4711, as `benches/resampling.py` lays them out. `gdalwarp` was timed apart, once or twice. None of it ran on a quiet machine.

| Input | Resampled as it is read | Its copy by GDAL | Ratio | `gdalwarp` | Labels that agree |
|---|---|---|---|---|---|
| Watershed, 5 classes | 2.51, 2.53, 2.34 | 2.09, 2.07, 2.04 | 1.2 | 6.5 | 99.93% |
| Watershed, 180 classes | 7.25, 6.54, 6.74 | 5.21, 5.27, 5.15 | 1.3 | 318 | 99.64% |
| The 252 COGs | 6.19, 5.86, 5.85 | 3.27, 3.00, 3.20 | **1.9** | 17 | 99.82% |

**The COGs miss the goal of 1.5.** They overlap by a quarter each way, so they hold 1.8 times the pixels to hash and decode, and joining them costs more than resampling does. The agreements are those of builds before the last changes, which moved positions by a 65,536th of a pixel.

| Step, on the watershed of 5 classes with two threads | Seconds, against 1.7 to 2.0 for the copy |
|---|---|
| A list of taps for each pixel | 2.9 to 3.1 |
| Squares with four neighbours everywhere are mixed in vectors | 3.0 to 3.2 |
| And a row is a straight line with two bends, in products of 64 bits | 2.2 |

We had guessed that mixing was dear, and by itself that step gained nothing. The time was in eight products of 128 bits for each pixel, which the compiler had tried to put into vectors.

## What is left

- **Overlapping files in pixels' order** are joined pixel by pixel (`vrt::layers`), which costs as much as resampling them.
- **Many classes** are copied densely twice, into a window and out of the block. A layer's sparse cells would save that.
- Datum grids, and the sinusoidal and cylindrical equal-area projections.
- If a blob of a catalogue's manifest is lost, it cannot be made again, as a VRT's can. The job then waits for it.
- A catalogue is read by one process, and without a window all its files are opened at submission.
- Searches of a STAC API and signed URLs need queries, which no URL of ours may have. GeoParquet catalogues are not read.
- The examples of STAC's specification were not run, since their assets are out of reach. Only catalogues that pystac wrote were tested.
- A catalogue with a bare `NaN`, as Python's `json` writes it, is refused as no JSON.
- The `nightly` command takes none of these flags.

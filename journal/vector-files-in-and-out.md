# Vector files in and out
<!-- Data in and out: How do vector files reach an engine that reads only rasters, and how does a map become polygons and hectares? -->

**The problem.** A trial as a mapping team found that standard GeoJSON was refused on UTM imagery, that one polygon outside a scene spoiled a layer, and that no job's command took vectors at all. Nothing gave polygons or areas.

## Where the burnt raster lives

| Option | Verdict |
|---|---|
| A temporary file, as Python's `pins=` uses | A detached job outlives it, so the job must be uploaded, and that sends the whole mosaic along |
| Beside the output | There may be none, or it may be in a store |
| Rasterising in the engine | It would need projections and vector formats in Rust |
| **Beside the vector file, named by its content** | Chosen. The same drawing is the same job, so `--key` and `--state` work. Nodes that may read the drawing can read it. The price is a hidden folder |

The package's command has to know which word is the model. Listing the engine's flags a second time would rot, so it asks the engine's own parser.

A feature outside the image is now left out, but a file whose features *all* lie outside is still refused. That is what a projected GeoJSON without a `crs` member looks like, or swapped axes, and to pin nothing in silence would be a wrong map.

## Areas
Pixels times the square of the pitch is wrong by a factor of 4.7 for Web Mercator at 62 degrees north, and means nothing for degrees. An equal-area projection has trouble at the antimeridian and the poles, so a pixel's two sides are taken as vectors in geocentric space, on a lattice of 33 x 33 for each window. That agrees with geodesic areas to 0.01% in the tests. For UTM, people check hectares against pixels, so a projection's own areas are kept where they are within 1%.

The estimators weight each point by its pixel's area. With equal pixels they give the worked example of Olofsson and others (2014) to the hectare.

## Polygons
GDAL traces windows of 2,048 pixels. Pieces that touch an inner side are joined by union-find over the pixels along that side, which are read off each piece's outer ring, so no geometric test is needed. A patch is written once it has left the frontier. A county's background can be one patch with every building as a hole, which no bounded memory holds, so beyond a million vertices it is written in parts.

## Large and wrapped polygons
At first each feature was projected whole. On a UTM raster, a box around the world then pinned nothing, and one in the Pacific pinned everything, since far vertices go to infinity or fold over. Features are now cut to the raster's surroundings in their own CRS first, and longitudes are tried a turn to either side.
A fuzzer that projects each pixel's centre the other way found two more faults in that fix. Letting longitudes run past 180 degrees is right for a geographic file and wrong for a projected one. And vertices were spaced by the size of the middle pixel, which at a pole spans 90 degrees. So there is now a guard too: any of 33 x 33 places that a polygon covers in its own CRS must still be covered afterwards, or the file is refused.

## One mosaic to learn from
`learn --annotations` first made a folder of links that looked like a scene. That could not name a mosaic in a store, or a pattern, so the engine now takes the three names itself.

## Files as people save them
A legend, a GeoJSON file and a table of points were each saved in 33 to 65 other ways. Class names in decomposed Unicode were refused, and now match, as do other cases. A group typed as `Plants` in one class and `plants` in another silently became two groups, and is now refused. One typed in full-width letters still does. No table was misread. Title rows and decimal commas are refused with the cause.

## What each command costs
By `benches/product_costs.py`, once each, on a heavily loaded machine, with four threads and `--memory 1GiB`. About a second of each is Python's imports.

| Processor seconds, and MiB | 8.4 megapixels | 84 megapixels |
|---|---|---|
| `label --guide` | 2.9, 303 | 18.3, 591 |
| With `--aoi`, a fifth of the ground | 3.0, 378 | 5.9, 617 |
| With `--pins` | 4.0, 452 | 18.9, 752 |
| With `--min-area 100` | 3.9, 308 | 30.5, 537 |
| With `--min-area 20000` | 4.0, 321 | 37.5, 544 |
| With `--previous` | 2.8, 307 | 18.4, 646 |
| With a bias | 3.4, 339 | 17.6, 664 |
| With a class's smoothing | 31.5, 534 | Not run |
| With `never_beside` | 88.1, 567 | Not run |
| `polygons` | 3.0, 285 | 17.6, 672 |
| `areas` | 1.4, 175 | 1.8, 274 |
| `sample` | 1.7, 261 | 3.4, 399 |
| `evaluate` | 2.0, 235 | 4.5, 433 |
| `learn`, from 20 small polygons a megapixel | 72, 645 | Stopped after 1,200, at 677 |

Learning is the miss. From reading, each small polygon keeps a whole tile awake, and the lag doubles with more annotations, while turns are chosen by the annotated pixels and not by the tiles that they touch.

So turns by the touched ground were tried (f1329efb). On 20 scenes with small polygons, eight turns took 277 s against 302, for the same accuracy, and ran into the round limit. They were removed.
A profile then showed half of the time in products, mostly for pixels that are no part of the model. Leaving those out took 8.4 megapixels from 66 s to 32, with the same objective in every digit.
At 84 megapixels the job was stopped after 600 s and 770 MiB, so **its time is still not linear**. A round there costs about ten times as much, so it presumably needs more rounds.

The memory of the four commands that read a map grew with it, since decoded blocks stayed in a cache of up to 1 GiB. They now let those go. At 336 megapixels that took `areas` from 589 MiB to 214, `sample` from 712 to 301, `evaluate` from 1,120 to 339, and `polygons` from 1,064 to 661. The last also holds the patches that are open along the map's width.

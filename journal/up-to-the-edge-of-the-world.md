# Shapes and hectares, up to the edge of the world
<!-- Data in and out: How polygons change their CRS, and how large a pixel is -->

## The problem
| Bug | What happened | Cause |
|---|---|---|
| V608 | A bow tie of 800 pixels got 400 in another CRS | `shapely.segmentize` repairs an invalid polygon by dropping parts |
| V609 | On a Mollweide map of the world, the class along the date line lacked 63% of its hectares | Places beyond the edge had the area 0, which was interpolated into real pixels |
| V610 | A margin of 10 pixels had 17 rows and 6 columns | It was a distance |
| V611 | `polygons` crashed with shapely 2.0 | It cut patches into boxes, some without an area. That code is gone, and 2.1 is the floor for the other crash there |

## Shapes
A polygon is made valid once, in its own CRS, by the even-odd rule that GDAL draws by. Only densifying its rings would have mended the case, but a bow tie also has the area 0, so it passed for a sliver and sorted last under `--smallest-on-top`. The repaired polygon stays one shape. As separate parts, each slip of the mouse would have been a feature that gets a pixel of its own, or is refused as hidden.

An edge is halved until its middle is true to 0.01 pixels. One of 250 m whose middle is still 50 km off is *torn*: the target cuts the globe there. The threshold is that high because a change of datum also jumps, by metres. A torn shape goes by way of degrees, where it is unwound, and is cut along the target's seams. Those are found by bisection along three parallels, which covers Goode's interruptions without a table of projections.

We considered asking of each pixel whether its centre lies in the shape. That needs no seams, and is what the test does. But it costs a transform for each pixel near an outline, and does nothing for lines.

**Wrong guesses.** We took `make_valid` for the even-odd rule, but it counts an edge that is drawn twice only once, and the random test found such a ring. We also joined a shape's copies a turn apart into one polygon. On a polar grid they overlap, and the even-odd rule then cancelled them. Where longitudes a turn apart meet, only one turn is kept now.

## Hectares
A pixel's area comes from its own sides on the CRS's ellipsoid, with no change of datum. A window is interpolated from 33 x 33 places if every other one of them predicts the rest to 0.02%, and is quartered otherwise. So the edge of the world is computed pixel by pixel. A pixel beyond that edge has no area, unless it shows ground that the grid does not have elsewhere, as on a Mercator map that runs past the date line.

The scale at a pixel's centre was 1.4% off for pixels of 290 km near Robinson's pole, so pixels over 100 km take 16 places.

`polygons` sums the same areas by Green's theorem over a summed-area table, and so agrees with `areas` to a millionth. It used to have a method of its own.

## A minimum in hectares
`--min-area 1000ha` removed a patch of 1,459 ha at 38 degrees north, because the raster reached to 62 (V612). The package turned hectares into pixels by the smallest pixel of the raster, and refused if others were twice as large.

| Option | Why not |
|---|---|
| The smallest pixel of the box that is solved | The whole map is still wrong, and a window differs from the whole |
| A threshold for each tile | The map would depend on the tiles, and a patch on a seam has two |
| An area for each row | It is right for degrees and Mercator, and wrong for a cone or a pole |
| PROJ in the engine | A C library and its database on every node, for one table |

So the package gives the engine the areas at some rows and columns, which it adds until interpolation is true to 0.1%, or failing that to 1%. The engine makes them integers, and a patch's size is their sum over its pixels. A grid whose pixels are alike still gets a count of pixels, so its maps and updates are as before. An update's reach is the count that is enough anywhere in the window.

A grid that needs over 4,096 such areas is refused.

## Tests
`tests/python/test_any_crs.py` draws polygons and pixels on 17 grids, and checks them against a ray count, GDAL and `pyproj.Geod`.

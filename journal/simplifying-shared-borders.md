# Simplifying shared borders
<!-- Data in and out: How to simplify polygons with no gap and no overlap, piece by piece -->

## The problem

A patch's outline follows its pixels, and had 160 to 240 vertices on average. Clients want fewer. Simplifying each polygon by itself moves a border differently for the patches on its two sides, which leaves gaps and overlaps.

## The options

| Option | What is wrong with it |
|---|---|
| GEOS's `coverage_simplify` | It needs all polygons in memory, on one core. Merely checking a coverage of 25 megapixels took GEOS 37 s. Not built |
| Douglas and Peucker on each arc between junctions, with no check | Two arcs may cross, and an island may end up on the wrong side. Not built |
| The same on whole arcs, after joining | An arc may cross a country, and the check needs all its neighbours, which are finished at other times. Not built |
| **The same within each piece, with a check** | A vertex stays wherever a border crosses a piece's side |

A piece's rim never moves, so each piece can keep its own topology without knowing of any other. A chord replaces a stretch only if no other vertex lies between the two, by a winding number in integers. `products::simplify` has the argument.

[Corners](polygons-as-sums-of-corners.md) needed two additions. A dropped corner keeps its place in the pairing of edges, and is only left out of the ring. And a junction on a straight edge becomes two corners that cancel, so that both neighbours have a vertex there. A border that runs along a seam has junctions which only one of the two pieces sees, so the joiner adds those.

## Figures

These are for 25 megapixels of the map in `benches/polygons.py`, which has 12,035 patches.

| Pixels | Vertices | MB | The greatest change in a class's drawn area |
|---|---|---|---|
| Not simplified | 1,965,183 | 6.6 | |
| 1 | 369,615 | 1.9 | 0.13% |
| 1.5 | 264,077 | 1.4 | 0.65% |
| 3 | 179,785 | 1.0 | 4.9% |

Roads lose most, since they are thin. So `pixels` and `hectares` remain those of the pixels.
Simplifying is about free: 400 megapixels took 8.0 CPU seconds against 7.7, because there is less to compress.

GEOS found every polygon valid and every coverage valid, on this map and on 640 small random ones with pieces of 3 to 64 pixels.

## What is left

A small island shrinks to a triangle, where a rectangle would suit a building. Along the cuts of a patch with over a million vertices there is no gap, but the two sides may have different vertices.

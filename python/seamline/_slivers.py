"""Polygons that are so thin that the pixels whose centres they cover would not show them all along."""

from __future__ import annotations

from typing import Any

import numpy as np

from ._chunks import Array
from ._ground import library
from ._shapes import single_parts, transformed

# A strip of just one pixel's width is no sliver, though rounding may make it a little narrower.
WIDTH_MAX = 0.999
# A thin part of fewer pixels is only the tip of a sharp corner.
TAIL_LENGTH_MIN = 16
# A narrower one is a spike, as overlays and snapping leave.
TAIL_WIDTH_MIN = 0.1


def are_slivers(shapes: Array, transform: Any, height: int, width: int) -> Array:
    """Whether each shape is a polygon that is on average narrower than a pixel, and somewhere passes between two centres."""
    shapely = library("shapely")
    in_pixels = transformed(shapes, ~transform)
    # A rectangle with a side of w has the area w * (perimeter / 2 - w).
    is_narrow = shapely.area(in_pixels) < WIDTH_MAX * (shapely.length(in_pixels) / 2 - WIDTH_MAX)
    found: Array = is_narrow & (shapely.get_dimensions(shapes) == 2)
    found[found] = [misses_centres(it, height, width) for it in shapely.make_valid(in_pixels[found])]
    return found


def thin_tails(shapes: Array, transform: Any, height: int, width: int) -> dict[int, list[Any]]:
    """The long slivers that are parts of wider polygons, as a track that leaves a yard is, by the number of their polygon."""
    shapely, in_pixels = library("shapely"), transformed(shapes, ~transform)
    is_long = (shapely.get_dimensions(shapes) == 2) & (shapely.length(in_pixels) > 2 * TAIL_LENGTH_MIN)
    # What is convex has only corners.
    wholes = np.flatnonzero(is_long & (shapely.area(shapely.convex_hull(in_pixels)) > shapely.area(in_pixels) + 1))
    polygons = shapely.make_valid(in_pixels[wholes])
    thin = shapely.difference(polygons, regrown(polygons, WIDTH_MAX / 2, WIDTH_MAX))
    parts, owners = shapely.get_parts(regrown(thin, TAIL_WIDTH_MIN / 2, TAIL_WIDTH_MIN / 2), return_index=True)
    is_tail, tails = shapely.length(parts) > 2 * TAIL_LENGTH_MIN, transformed(parts, transform)
    is_tail[is_tail] = are_slivers(tails[is_tail], transform, height, width)
    found: dict[int, list[Any]] = {}
    for tail, whole in zip(tails[is_tail], wholes[owners[is_tail]], strict=True):
        found.setdefault(int(whole), []).append(tail)
    return found


def regrown(polygons: Array, inwards: float, outwards: float) -> Any:
    shapely = library("shapely")
    cores = shapely.buffer(polygons, -inwards, join_style="mitre")
    return shapely.make_valid(shapely.buffer(cores, outwards, join_style="mitre"))


def misses_centres(shape: Any, height: int, width: int) -> bool:
    """Whether it crosses the line through the centres of some row or column, and covers none of them there."""
    shapely = library("shapely")
    first, last = np.clip(np.reshape(shape.bounds, (2, 2)) + [[-1], [1]], 0, (width, height))
    for axis, along in ((0, 1), (1, 0)):
        places = np.arange(np.floor(first[axis]) + 0.5, last[axis])
        ends = np.empty((len(places), 2, 2))
        ends[..., axis], ends[..., along] = places[:, None], (first[along] - 1, last[along] + 1)
        crossings = shapely.bounds(single_parts([shape.intersection(shapely.MultiLineString(list(ends)))])[0])
        low, high = crossings[:, along], crossings[:, along + 2]
        if ((np.ceil(low - 0.5) > high - 0.5) & (high > first[along]) & (low < last[along])).any():
            return True
    return False

"""Polygons that are so thin that the pixels whose centres they cover would not show them all along."""

from __future__ import annotations

from typing import Any

import numpy as np

from ._chunks import Array
from ._ground import library, single_parts

# A strip of just one pixel's width is no sliver, though rounding may make it a little narrower.
WIDTH_MAX = 0.999


def are_slivers(shapes: Array, transform: Any, height: int, width: int) -> Array:
    """Whether each shape is a polygon that is on average narrower than a pixel, and somewhere passes between two centres."""
    shapely = library("shapely")
    in_pixels = shapely.transform(shapes, lambda points: np.column_stack(~transform @ tuple(points.T)))
    # A rectangle with a side of w has the area w * (perimeter / 2 - w).
    is_narrow = shapely.area(in_pixels) < WIDTH_MAX * (shapely.length(in_pixels) / 2 - WIDTH_MAX)
    found: Array = is_narrow & (shapely.get_dimensions(shapes) == 2)
    found[found] = [misses_centres(it, height, width) for it in shapely.make_valid(in_pixels[found])]
    return found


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

"""The pixels and hectares of a map's classes, from the counts that were recorded when it was published."""

from __future__ import annotations

import json
from typing import Any

import numpy as np

from . import _native
from ._ground import Ground
from ._maps import SQUARE_METRES_PER_HECTARE, Amounts, Map

# Where pixels differ in size, a class's pixels in a square all count as the one at their centroid. That is exact if the
# sizes are linear there, so they may be off a plane by no more than this share.
TOLERANCE = 1e-5
ANY_SIDE = 1 << 31


def recorded_amounts(source: Map) -> Amounts | None:
    """None if the map has no such record, has been edited since, or lies on too uneven a grid for it."""
    ground, side_max = source.ground, ANY_SIDE
    is_uneven = bool(ground.crs) and ground.pixel_area is None
    while (squares := json.loads(_native.class_counts(source.reader.name, side_max))) is not None:
        if not (is_uneven and squares) or are_linear(ground, [square["rect"] for square in squares]):
            return added_up(source, [count for square in squares for count in square["classes"]])
        side = max(max(square["rect"]["height"], square["rect"]["width"]) for square in squares)
        if side > side_max or side == 1:
            break
        side_max = max(1, side // 4)
    return None


def are_linear(ground: Ground, rects: list[dict[str, int]]) -> bool:
    """Whether the sizes of each one's pixels lie on a plane, at its corners and at the middles of its sides."""
    top, left, height, width = np.array([[rect[key] for rect in rects] for key in ("top", "left", "height", "width")])
    height, width = np.minimum(height, ground.height - top), np.minimum(width, ground.width - left)
    across, down = (steps.reshape(9, 1) for steps in np.meshgrid([-1, 0, 1], [-1, 0, 1]))
    areas = ground.areas_at(left + (width + across * (width - 1)) / 2, top + (height + down * (height - 1)) / 2)
    plane = areas[4] + across * (areas[5] - areas[3]) / 2 + down * (areas[7] - areas[1]) / 2
    return bool((abs(plane - areas) < TOLERANCE * areas).all())


def added_up(source: Map, counts: list[dict[str, Any]]) -> Amounts:
    ground, counts = source.ground, [it for it in counts if it["code"] != 255 or source.is_255_a_class]
    if not counts:
        return {}
    codes, pixels, columns, rows = (
        np.array([it[key] for it in counts]) for key in ("code", "pixels", "mean_column", "mean_row")
    )
    sizes = ground.areas_at(columns, rows) if ground.crs and ground.pixel_area is None else None
    amounts: Amounts = {}
    for code in np.unique(codes).tolist():
        is_own = codes == code
        total = int(pixels[is_own].sum())
        if not ground.crs:
            amounts[code] = total, None
            continue
        square_metres = total * (ground.pixel_area or 0) if sizes is None else float(pixels[is_own] @ sizes[is_own])
        amounts[code] = total, square_metres / SQUARE_METRES_PER_HECTARE
    return amounts

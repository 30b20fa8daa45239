"""A minimum mapping unit in square metres or hectares. The engine knows no CRS, so it is told how large pixels are."""

from __future__ import annotations

import json
import math
import re
from collections.abc import Mapping
from typing import Any

import numpy as np

from ._chunks import Array
from ._drawn import Outline
from ._errors import BadInput
from ._ground import Ground

SQUARE_METRES = {"m2": 1, "m²": 1, "ha": 10_000, "km2": 1_000_000, "km²": 1_000_000}
AMOUNT = re.compile(rf"(^|[,=])\s*(\d+\.?\d*|\.\d+)\s*({'|'.join(SQUARE_METRES)}|px)\s*(?=,|$)")
THOUSANDS = re.compile(r"(?:^|[,=])\s*([1-9]\d{0,2},\d{3})(?!\d)[^,=]*(?:,|$)")
DECIMAL_COMMA = re.compile(rf"(?:^|[,=])\s*([\d.]+,\d[\d.]*\s*(?:{'|'.join(SQUARE_METRES)}))\s*(?:,|$)")
# The engine interpolates between the areas of at most so many pixels. They are chosen so that it errs by no more than
# the first of these shares that they can reach.
KNOTS_MAX = 4096
TOLERANCES = (0.001, 0.01)


def min_area_options(given: Any, job: Outline, is_in_pixels: bool = False) -> dict[str, str]:
    """The engine's options for a number, a text such as `100m2,road=0` or a dictionary by class.

    If it `is_in_pixels`, they hold on any grid: an area is as many pixels as where this job's have their usual size.
    """

    def entry(name: Any, amount: Any) -> str:
        return ("" if name is None else f"{name}=") + str(amount).removesuffix(".0")

    def converted(found: re.Match[str]) -> str:
        before, amount, unit = found.groups()
        if unit == "px":
            return f"{before}{amount}"
        square_metres = float(amount) * SQUARE_METRES[unit]
        if isinstance(areas, float):
            return f"{before}{math.ceil(round(square_metres / areas, 6))}"
        return f"{before}{square_metres:.12g}m2"

    by_class = given if isinstance(given, Mapping) else {None: given}
    entries = [entry(name, amount) for name, amount in by_class.items()]
    for found in filter(None, map(THOUSANDS.search, entries)):
        fix = "write no commas in a number, and put the area for all classes first"
        raise BadInput(f"--min-area has {found[1]!r}; {fix}")
    for found in filter(None, map(DECIMAL_COMMA.search, entries)):
        fix = "write a number with a decimal point, and put the area for all classes first"
        raise BadInput(f"--min-area has {found[1]!r}; {fix}")
    text = ",".join(entries)
    is_on_the_ground = any(found[3] != "px" for found in AMOUNT.finditer(text))
    areas = pixel_areas(Ground.of(job.grid)) if is_on_the_ground else None
    if is_in_pixels and isinstance(areas, dict):
        areas = float(np.median(areas["square_metres"]))
    # With a space, the engine cannot take the area for all classes for the end of the one before.
    options = {"min_area": re.sub(r",(?=[1-9]\d\d(,|$))", ", ", AMOUNT.sub(converted, text))}
    return options | ({"pixel_areas": json.dumps(areas, separators=(",", ":"))} if isinstance(areas, dict) else {})


def pixel_areas(ground: Ground) -> float | dict[str, list[Any]]:
    """The square metres of every pixel, if they are about the same, or else those at some rows and columns."""
    if not ground.crs:
        raise BadInput(f"{ground.name} has no CRS, so the size of its pixels is not known; give the area in pixels")
    areas = ground.overall_areas()
    if own := ground.own_area(areas[areas > 0]):
        return own
    if areas.max() <= (1 + TOLERANCES[0]) * areas.min():
        return float(areas.min())
    for tolerance in TOLERANCES:
        if found := knots_for(ground, tolerance):
            return found
    raise BadInput(f"the pixels of {ground.name} differ too unevenly in size; reproject it, or give the area in pixels")


def knots_for(ground: Ground, tolerance: float) -> dict[str, list[Any]] | None:
    """Adds each row or column that lies midway between two knots and is not what they make of it."""
    knots = [np.unique(np.linspace(0, count - 1, 5).astype(int)) for count in (ground.height, ground.width)]
    while len(knots[0]) * len(knots[1]) <= KNOTS_MAX:
        rows, columns = (np.insert(it, np.arange(1, len(it)), (it[:-1] + it[1:]) // 2) for it in knots)
        real = ground.areas_at(*np.meshgrid(columns + 0.5, rows + 0.5))
        if not real.any():
            return None
        known = extended(real)[::2, ::2]
        along_rows = np.array([np.interp(columns, knots[1], row) for row in known])
        guessed = np.array([np.interp(rows, knots[0], column) for column in along_rows.T]).T
        is_off = (real > 0) & (abs(guessed - real) > tolerance * real)
        if not is_off.any():
            square_metres = [float(f"{area:.6g}") for area in known.ravel()]
            return {"rows": knots[0].tolist(), "columns": knots[1].tolist(), "square_metres": square_metres}
        # The middle of a cell blames both, so it counts only once all sides are right.
        off_rows, off_columns = is_off[1::2, ::2].any(axis=1), is_off[::2, 1::2].any(axis=0)
        if not (off_rows.any() or off_columns.any()):
            off_rows, off_columns = is_off[1::2].any(axis=1), is_off[:, 1::2].any(axis=0)
        knots = [np.union1d(knots[0], rows[1::2][off_rows]), np.union1d(knots[1], columns[1::2][off_columns])]
    return None


def extended(areas: Array) -> Array:
    """Places beyond the edge of the world take the areas beside them in their rows, or else in their columns."""
    areas = areas.copy()
    for line in (*areas, *areas.T):
        if line.any():
            line[:] = np.interp(np.arange(len(line)), np.flatnonzero(line), line[line > 0])
    return areas

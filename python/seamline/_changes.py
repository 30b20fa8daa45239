"""An earlier map, compared with a later one by place and by class, whatever their grids and their codes."""

from __future__ import annotations

import copy
import json
from pathlib import Path
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window, windows
from ._ground import Ground, library
from ._maps import CODES, NO_DATA, WINDOW_SIDE, Map


class Earlier:
    """Ground that it does not reach is new, and no change. Its labels that the later map lacks are changes."""

    def __init__(self, name: Path, later: Map) -> None:
        """Refuses a map that cannot be laid over the later one."""
        self.own, self.later = Map(name), later
        self.moved = on_grid_of(self.own, later)
        self.later_codes = translation(self.own, later)

    def compare(self, part: Window, codes: Array) -> tuple[Array, int]:
        """Which of these pixels of the later map have changed, and how many of its labels were compared."""
        before = self.later_codes[self.moved.read(part, once=True)]
        is_old = (before != NO_DATA) | Overlay(self.later.ground, self.own.ground).is_inside(part)
        return is_old & (codes != before), int((is_old & (codes != NO_DATA)).sum())

    def pixels_beyond(self) -> int:
        """Its labels outside the later map's grid, counted in the pixels of that."""
        ground, pixels = self.own.ground, 0.0
        overlay = Overlay(ground, self.later.ground)
        for part in windows(ground.height, ground.width, WINDOW_SIDE, WINDOW_SIDE):
            if not (is_inside := overlay.is_inside(part)).all():
                pixels += (~is_inside & (self.own.read(part, once=True) != NO_DATA)).sum() * overlay.scale(part)
        return round(pixels)


class Overlay:
    """Where the pixels of one grid lie in another."""

    def __init__(self, ours: Ground, theirs: Ground) -> None:
        self.ours, self.theirs, self.projection = ours, theirs, None
        if ours.crs and theirs.crs and ours.crs != theirs.crs:
            self.projection = library("pyproj").Transformer.from_crs(ours.crs, theirs.crs, always_xy=True)

    def moved(self, columns: Array, rows: Array) -> Any:
        if not (self.ours.is_placed and self.theirs.is_placed):
            return columns, rows
        place = self.ours.transform @ (columns, rows)
        with np.errstate(invalid="ignore"):
            return ~self.theirs.transform @ (self.projection.transform(*place) if self.projection else place)

    def is_inside(self, part: Window) -> Array:
        """Whether the other grid holds the centre of each pixel."""

        def at(columns: Array, rows: Array) -> Array:
            across, down = self.moved(*np.meshgrid(columns, rows))
            return np.asarray((across >= 0) & (across < self.theirs.width) & (down >= 0) & (down < self.theirs.height))

        columns, rows = part.left + 0.5 + np.arange(part.width), part.top + 0.5 + np.arange(part.height)
        if not self.projection and at(columns[[0, -1]], rows[[0, -1]]).all():
            return np.ones((part.height, part.width), bool)
        return at(columns, rows)

    def scale(self, part: Window) -> float:
        """How many pixels of the other grid one of these covers. Where that has no place for it, it counts as one."""
        column, row = part.left + part.width / 2, part.top + part.height / 2
        across, down = self.moved(column + np.array([0, 1, 0]), row + np.array([0, 0, 1]))
        with np.errstate(invalid="ignore"):
            area = abs((across[1] - across[0]) * (down[2] - down[0]) - (across[2] - across[0]) * (down[1] - down[0]))
        return float(area) if np.isfinite(area) else 1.0


def on_grid_of(source: Map, other: Map) -> Map:
    """The same map, read by the nearest pixel."""
    moved = copy.copy(source)
    moved.reader, moved.ground = other.reader.codes_on_its_grid(source.name), other.ground
    return moved


def translation(earlier: Map, later: Map) -> Array:
    """The later code of each earlier one. Classes are matched as those of weights are, and one that is gone has no code."""
    table = np.arange(CODES, dtype=np.int32)
    if earlier.names and later.names:
        legends = (
            json.dumps({"classes": [{"name": name, "value": code} for code, name in source.names.items()]})
            for source in (later, earlier)
        )
        table[:NO_DATA], earlier_codes = -1, list(earlier.names)
        for code, old in zip(later.names, _native.find_classes(*legends), strict=True):
            if old is not None:
                table[earlier_codes[old]] = code
    return table

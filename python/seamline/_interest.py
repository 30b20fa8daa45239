"""The windows and the pixels of an image that lie in an area of interest."""

from __future__ import annotations

import threading
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window, runs_of
from ._drawn import area_in
from ._errors import BadInput
from ._fork_safety import remembered, without_forks
from ._ground import Ground, library
from ._polygons import UNLABELED, Canvas, is_polygons

WINDOWS_AT_ONCE = 1 << 16


@dataclass
class Interest:
    """An area on an image's grid, whose windows are numbered row by row. It has the pixels that `label` gives it."""

    shapes: Array
    transform: Any
    height: int
    width: int
    side: int
    digest: str

    @classmethod
    def of(cls, path: Any, layer: str | None, image: _native.Reader, side: int) -> Interest:
        if not is_polygons(path):
            raise BadInput("aoi= is no vector file; give one such as a .geojson, a .gpkg or a .shp")
        area, ground = area_in(path, layer), Ground.of(image)
        shapes, _ = area.placed(ground, is_trusted=False)
        digest = f"{area.digest()[:16]} in {area.crs}"
        return cls(shapes, ground.transform, ground.height, ground.width, side, digest)

    def __post_init__(self) -> None:
        shapely, self.columns = library("shapely"), -(-self.width // self.side)
        count = -(-self.height // self.side) * self.columns
        self.lock = threading.Lock()
        """GEOS builds a prepared shape's index at its first use, so only one thread may use the canvas."""
        self.is_touched, self.is_covered = np.zeros((2, count), bool)
        for first in range(0, count, WINDOWS_AT_ONCE):
            rows, columns = np.divmod(np.arange(first, min(first + WINDOWS_AT_ONCE, count))[:, None], self.columns)
            across = np.minimum((columns + [0, 1, 1, 0]) * self.side, self.width)
            down = np.minimum((rows + [0, 0, 1, 1]) * self.side, self.height)
            tree = shapely.STRtree(shapely.polygons(np.stack(self.transform @ (across, down), axis=-1)))
            self.is_touched[first + tree.query(self.shapes, "intersects")[1]] = True
            self.is_covered[first + tree.query(self.shapes, "contains_properly")[1]] = True

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, lock=threading.Lock())

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name not in ("canvas", "lock")}

    @remembered
    def canvas(self) -> Canvas:
        return Canvas(self.shapes, np.ones(len(self.shapes), int), UNLABELED, self.transform, self.height, self.width)

    def runs(self) -> list[list[int]]:
        """The number of the first window of each run that it touches, and of the first after that run."""
        return runs_of(self.is_touched)

    def limit(self, part: Window, has_data: Array) -> Array:
        """Those of a window's pixels with data that lie in it."""
        if self.is_covered[part.top // self.side * self.columns + part.left // self.side]:
            return has_data
        with self.lock, without_forks():
            near = np.flatnonzero(library("shapely").intersects(self.canvas.footprint(part), self.shapes))
            return np.asarray(has_data & (self.canvas.topmost(near.tolist(), part) >= 0))

"""A map's patches as polygons. GDAL traces each window, and the pieces that meet at its sides are joined."""

from __future__ import annotations

import itertools
import os
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._chunks import Array, Window
from ._ground import Ground, library
from ._maps import NO_DATA, SQUARE_METRES_PER_HECTARE, Legend, Map, new_layer
from ._polygons import Place

# A patch that has so many vertices before it is finished is written in several parts. That bounds the memory.
VERTICES_MAX = 1_000_000
NO_PIECE = -1
# Over such a distance, the size of a pixel changes evenly.
PART_METRES_MAX = 100_000


def polygons(labels: Place, output: Place, *, legend: Legend | None = None, overwrite: bool = False) -> str:
    """Writes a GeoPackage with a polygon for each patch of a map: pixels of one class that share sides.

    Each has its class's `value`, its name as `class`, its `pixels` and its `hectares`. Returns the name of the output.
    """
    source, shapely = Map(labels, legend), library("shapely")
    ground = source.ground
    with new_layer(output, overwrite, ground.crs, "Polygon") as add:
        joiner = Joiner(ground)
        for part, codes in source.windows():
            shapes, values = joiner.take(part, *trace(part, codes))
            names = [source.names.get(value, str(value)) for value in values.tolist()]
            pixels = shapely.area(shapes)
            fields = {"value": values.astype(np.int32), "class": np.array(names, object)}
            fields |= {"pixels": np.rint(pixels).astype(np.int64), "hectares": hectares(ground, shapes, pixels)}
            add(shapely.transform(shapes, lambda points: np.column_stack(ground.transform @ points.T)), fields)
    return os.fspath(output)


def hectares(ground: Ground, shapes: Array, pixels: Array) -> Any:
    """Where pixels differ in size, a patch is cut into small parts, and each goes by those at its centre of mass."""
    if not ground.crs or not len(shapes):
        return np.full(len(shapes), np.nan)
    if ground.pixel_area is not None:
        return pixels * ground.pixel_area / SQUARE_METRES_PER_HECTARE
    shapely, owners, square_metres = library("shapely"), np.arange(len(shapes)), np.zeros(len(shapes))
    while len(shapes):
        sides, boxes = ground.sides(*shapely.get_coordinates(shapely.centroid(shapes)).T), shapely.bounds(shapes)
        spans = boxes[:, 2:] - boxes[:, :2]
        is_large = ((spans * np.linalg.norm(sides, axis=-1).T > PART_METRES_MAX) & (spans > 1)).any(axis=1)
        areas = shapely.area(shapes) * np.nan_to_num(np.linalg.norm(np.cross(*sides), axis=-1), posinf=0)
        np.add.at(square_metres, owners[~is_large], areas[~is_large])
        (left, top, right, bottom), (x, y) = boxes[is_large].T, np.ceil(boxes[:, :2] + spans / 2)[is_large].T
        quarters = shapely.box([left, x, left, x], [top, top, y, y], [x, right, x, right], [y, y, bottom, bottom])
        shapes, owners = shapely.intersection(shapes[is_large], quarters).ravel(), np.tile(owners[is_large], 4)
        shapes, owners = shapes[shapely.area(shapes) > 0], owners[shapely.area(shapes) > 0]
    return square_metres / SQUARE_METRES_PER_HECTARE


def trace(part: Window, codes: Array) -> tuple[Array, Array]:
    """A window's pieces, in the map's columns and rows, and their codes."""
    shapely, shift = library("shapely"), library("rasterio").Affine.translation(part.left, part.top)
    found = list(library("rasterio.features").shapes(codes, codes != NO_DATA, transform=shift))
    if not found:
        return np.empty(0, object), np.empty(0, np.int64)
    rings = [ring for shape, _ in found for ring in shape["coordinates"]]
    points = np.array(list(itertools.chain.from_iterable(rings)))
    ends = [[0, *map(len, rings)], [0, *(len(shape["coordinates"]) for shape, _ in found)]]
    shapes = shapely.from_ragged_array(shapely.GeometryType.POLYGON, points, tuple(map(np.cumsum, ends)))
    return shapes, np.array([value for _, value in found], np.int64)


@dataclass
class Patch:
    """The pieces that are known to belong together."""

    value: int
    pieces: list[Any]
    vertices: int


class Joiner:
    """Takes windows row by row, and keeps the patches that may go on in a later one."""

    def __init__(self, ground: Ground) -> None:
        self.ground, self.numbers = ground, itertools.count()
        self.open: dict[int, Patch] = {}
        self.below = np.full(ground.width, NO_PIECE)
        """The open patch at the lowest traced pixel of each column."""
        self.beside = np.empty(0, np.int64)
        """The same along the right side of the last window."""

    def take(self, part: Window, shapes: Array, values: Array) -> tuple[Array, Array]:
        """Gives the patches that are finished with this window, and their codes."""
        shapely = library("shapely")
        box = [part.left, part.top, part.left + part.width, part.top + part.height]
        is_inner = np.not_equal(box, [0, 0, self.ground.width, self.ground.height])
        is_open = ((shapely.bounds(shapes) == box) & is_inner).any(axis=1)
        left, top, right, bottom = sides = [np.full(count, NO_PIECE) for count in (part.height, part.width) * 2]
        for shape, value in zip(shapes[is_open], values[is_open].tolist(), strict=True):
            number = next(self.numbers)
            self.open[number] = Patch(value, [shape], shapely.get_num_coordinates(shape))
            for side, run in runs_along(shape, box):
                sides[side][run] = number

        columns = slice(part.left, part.left + part.width)
        meetings = [np.column_stack([self.below[columns], top])]
        meetings += [np.column_stack([self.beside, left])] if part.left else []
        self.below[columns] = bottom if is_inner[3] else NO_PIECE
        self.beside = right if is_inner[2] else right[:0]
        self.join(np.unique(np.concatenate(meetings), axis=0))

        done = [(shape, patch.value) for patch in self.finished() for shape in merged(patch.pieces)]
        closed = np.empty(len(done), object)
        closed[:] = [shape for shape, _ in done]
        codes = np.array([value for _, value in done], np.int64)
        return np.concatenate([shapes[~is_open], closed]), np.concatenate([values[~is_open], codes])

    def join(self, meetings: Array) -> None:
        heirs: dict[int, int] = {}

        def heir(number: int) -> int:
            while number in heirs:
                number = heirs[number]
            return number

        for pair in meetings[(meetings != NO_PIECE).all(axis=1)].tolist():
            lesser, greater = sorted(map(heir, pair), key=lambda number: len(self.open[number].pieces))
            if lesser != greater and self.open[lesser].value == self.open[greater].value:
                gone, heirs[lesser] = self.open.pop(lesser), greater
                self.open[greater].pieces += gone.pieces
                self.open[greater].vertices += gone.vertices
        if heirs:
            before = np.array(sorted(heirs))
            after = np.array([heir(number) for number in before.tolist()])
            for frontier in (self.below, self.beside):
                is_gone = np.isin(frontier, before)
                frontier[is_gone] = after[np.searchsorted(before, frontier[is_gone])]

    def finished(self) -> Iterator[Patch]:
        frontier = set(np.unique(np.concatenate([self.below, self.beside])).tolist())
        for number, patch in list(self.open.items()):
            if number not in frontier:
                yield self.open.pop(number)
            elif patch.vertices > VERTICES_MAX:
                self.open[number] = Patch(patch.value, [], 0)
                yield patch


def runs_along(shape: Any, box: list[int]) -> Iterator[tuple[int, slice]]:
    """The pixels that a piece has along each side of its window: left, top, right and bottom."""
    points = np.array(shape.exterior.coords, np.int64)
    for side, line in enumerate(box):
        axis = side % 2
        is_on = points[:, axis] == line
        along = points[:, 1 - axis] - box[1 - axis]
        for at in np.flatnonzero(is_on[:-1] & is_on[1:]):
            yield side, slice(*sorted(along[at : at + 2]))


def merged(pieces: list[Any]) -> Any:
    """The polygons that some pieces make. There are several only if the patch has been written in parts."""
    shapely = library("shapely")
    return pieces if len(pieces) <= 1 else shapely.get_parts(shapely.union_all(pieces))

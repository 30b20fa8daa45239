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
from ._legends import Legend
from ._maps import NO_DATA, SQUARE_METRES_PER_HECTARE, Map, new_layer
from ._polygons import Place
from ._shapes import transformed

# A patch that has so many vertices before it is finished is written in several parts. That bounds the memory.
VERTICES_MAX = 1_000_000
NO_PIECE = -1


def polygons(labels: Place, output: Place, *, legend: Legend | None = None, overwrite: bool = False) -> str:
    """Writes a GeoPackage with a polygon for each patch of a map: pixels of one class that share sides.

    Each has its class's `value`, its name as `class`, its `pixels` and its `hectares`. Returns the name of the output.
    """
    source, shapely = Map(labels, legend), library("shapely")
    ground = source.ground
    with new_layer(output, overwrite, ground.crs, "Polygon") as add:
        joiner = Joiner(ground)
        for part, codes in source.windows():
            pieces, values = trace(part, codes)
            shapes, values, square_metres = joiner.take(part, pieces, values, measure(ground, part, codes, pieces))
            names = [source.names.get(value, str(value)) for value in values.tolist()]
            fields = {"value": values.astype(np.int32), "class": np.array(names, object)}
            fields["pixels"] = np.rint(shapely.area(shapes)).astype(np.int64)
            fields["hectares"] = square_metres / SQUARE_METRES_PER_HECTARE
            add(transformed(shapes, ground.transform), fields)
    return os.fspath(output)


def measure(ground: Ground, part: Window, codes: Array, pieces: Array) -> Array:
    """The square metres of each piece of a window: the sum over its pixels, as `areas` takes it.

    By Green's theorem, that is a sum over the upright edges of its rings, of the area between each and the window's side.
    """
    shapely = library("shapely")
    if not ground.crs or not len(pieces):
        return np.full(len(pieces), np.nan)
    if ground.pixel_area is not None:
        return np.asarray(shapely.area(pieces) * ground.pixel_area)
    above_left = np.pad(ground.areas(part, codes != NO_DATA), (1, 0)).cumsum(axis=0).cumsum(axis=1)
    rings, piece_of = shapely.get_rings(pieces, return_index=True)
    points, ring_of = shapely.get_coordinates(rings, return_index=True)
    x, y = (points - (part.left, part.top)).astype(np.int64).T
    is_upright = (x[1:] == x[:-1]) & (ring_of[1:] == ring_of[:-1])
    within = abs(np.bincount(ring_of[1:], np.diff(above_left[y, x]) * is_upright, len(rings)))
    is_shell = np.diff(piece_of, prepend=-1) > 0
    return np.maximum(0, np.bincount(piece_of, np.where(is_shell, within, -within), len(pieces)))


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
    areas: list[float]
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

    def take(self, part: Window, shapes: Array, values: Array, areas: Array) -> tuple[Array, Array, Array]:
        """Gives the patches that are finished with this window, their codes and their areas."""
        shapely = library("shapely")
        box = [part.left, part.top, part.left + part.width, part.top + part.height]
        is_inner = np.not_equal(box, [0, 0, self.ground.width, self.ground.height])
        is_open = ((shapely.bounds(shapes) == box) & is_inner).any(axis=1)
        left, top, right, bottom = sides = [np.full(count, NO_PIECE) for count in (part.height, part.width) * 2]
        for shape, value, area in zip(shapes[is_open], values[is_open].tolist(), areas[is_open], strict=True):
            number = next(self.numbers)
            self.open[number] = Patch(value, [shape], [area], shapely.get_num_coordinates(shape))
            for side, run in runs_along(shape, box):
                sides[side][run] = number

        columns = slice(part.left, part.left + part.width)
        meetings = [np.column_stack([self.below[columns], top])]
        meetings += [np.column_stack([self.beside, left])] if part.left else []
        self.below[columns] = bottom if is_inner[3] else NO_PIECE
        self.beside = right if is_inner[2] else right[:0]
        self.join(np.unique(np.concatenate(meetings), axis=0))

        done = [(shapes[~is_open], values[~is_open], areas[~is_open]), *map(merged, self.finished())]
        shapes, values, areas = (np.concatenate(column) for column in zip(*done, strict=True))
        return shapes, values, areas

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
                self.open[greater].areas += gone.areas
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
                self.open[number] = Patch(patch.value, [], [], 0)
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


def merged(patch: Patch) -> tuple[Array, Array, Array]:
    """Its polygons, with the code and the area of each. There are several only if it has been written in parts."""
    shapely, pieces = library("shapely"), np.array(patch.pieces, object)
    polygons = pieces if len(pieces) <= 1 else shapely.get_parts(shapely.union_all(pieces))
    polygon_of, piece_of = np.zeros(len(pieces), int), np.arange(len(pieces))
    if len(polygons) > 1:
        polygon_of, piece_of = shapely.STRtree(shapely.point_on_surface(pieces)).query(polygons, "contains")
    areas = np.bincount(polygon_of, np.array(patch.areas)[piece_of], len(polygons))
    return polygons, np.full(len(polygons), patch.value, np.int64), areas

"""Plane geometry that loses no part of a shape. shapely's own operations drop half of a polygon that crosses itself."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from ._chunks import Array
from ._ground import library


def single_parts(shapes: Any) -> tuple[Array, Array]:
    """The polygons, lines and points in some shapes, and the index of the shape that each is from."""
    shapely, owners = library("shapely"), np.arange(len(shapes))
    while (shapely.get_type_id(shapes) >= shapely.GeometryType.MULTIPOINT).any():
        shapes, wholes = shapely.get_parts(shapes, return_index=True)
        owners = owners[wholes]
    return np.asarray(shapes), owners


def transformed(shapes: Any, transform: Any) -> Any:
    return library("shapely").transform(shapes, lambda points: np.column_stack(transform @ tuple(points.T)))


def of_dimension(shape: Any, dimension: int) -> Any:
    """The points, the lines or the polygons in a shape, as one shape, or None."""
    shapely, (parts, _) = library("shapely"), single_parts([shape])
    parts = parts[(shapely.get_dimensions(parts) == dimension) & ~shapely.is_empty(parts)]
    if len(parts) <= 1:
        return parts[0] if len(parts) else None
    return (shapely.multipoints, shapely.multilinestrings, shapely.multipolygons)[dimension](parts)


def repaired(shapes: Array) -> Array:
    """Valid shapes. As in GDAL, a polygon has the places from which a ray crosses its rings an odd number of times."""
    shapely, shapes = library("shapely"), shapes.copy()
    for index in np.flatnonzero(~shapely.is_valid(shapes) & ~shapely.is_missing(shapes)):
        valid = shapely.union_all([inside_of(part) for part in shapely.get_parts(shapes[index])])
        shapes[index] = of_dimension(valid, shapely.get_dimensions(valid))
    return shapes


def inside_of(part: Any) -> Any:
    """`make_valid` would count an edge that is drawn twice only once. It gives what is left of a shape without an inside."""
    shapely = library("shapely")
    if part.is_valid or not isinstance(part, shapely.Polygon):
        return shapely.make_valid(part)
    rings = shapely.get_rings(part)
    faces = shapely.get_parts(shapely.polygonize([shapely.union_all(rings)]))
    _, within = shapely.STRtree(shapely.point_on_surface(faces)).query(shapely.polygons(rings), "intersects")
    faces = faces[np.bincount(within, minlength=len(faces)) % 2 == 1]
    return shapely.union_all(faces) if len(faces) else shapely.make_valid(part)


def with_paths(shapes: Array, change: Callable[[Array, Array], tuple[Array, Array]]) -> Array:
    """Shapes with other vertices. `change` takes their rings, lines or points and the index of each one's shape.

    It gives the new vertices, and the index of each one's path.
    """
    shapely, changed = library("shapely"), np.full(len(shapes), None, object)
    parts, owners = single_parts(shapes)
    for dimension, gather in enumerate((shapely.multipoints, shapely.multilinestrings, shapely.multipolygons)):
        is_of_kind = shapely.get_dimensions(parts) == dimension
        if not is_of_kind.any():
            continue
        paths, shape_of = parts[is_of_kind], owners[is_of_kind]
        if dimension == 2:
            rings, polygon_of = shapely.get_rings(paths, return_index=True)
            points, ring_of = change(rings, shape_of[polygon_of])
            paths = shapely.polygons(shapely.linearrings(points, indices=ring_of), indices=polygon_of)
        else:
            points, path_of = change(paths, shape_of)
            paths = (shapely.linestrings if dimension else shapely.points)(points, indices=path_of)
        is_alone = np.bincount(shape_of)[shape_of] == 1
        changed[shape_of[is_alone]] = paths[is_alone]
        if not is_alone.all():
            gather(paths[~is_alone], indices=shape_of[~is_alone], out=changed)
    return changed


def wrapped(shapes: Array, area: Any, turn: float) -> Array:
    """Shapes at those of their longitudes, a whole turn apart, at which they meet an area."""
    shapely, shapes = library("shapely"), shapes.copy()
    copies = np.array([shapely.transform(shapes, lambda it, east=east: it + (east, 0)) for east in (0, -turn, turn)])
    meets = shapely.intersects(shapely.envelope(copies), area)
    for index in np.flatnonzero(meets[1:].any(axis=0)):
        kept = copies[meets[:, index], index]
        shapes[index] = shapely.union_all(kept) if len(kept) > 1 else kept[0]
    return shapes


def cut(shapes: Array, area: Any) -> Array:
    """What lies within an area of each valid shape, or None."""
    shapely = library("shapely")
    shapely.prepare(area)
    boxes = shapely.envelope(shapes)
    inside: Array = np.where(shapely.intersects(area, boxes), shapes, np.array(None))
    for index in np.flatnonzero(shapely.intersects(area, boxes) & ~shapely.covers(area, boxes)):
        inside[index] = of_dimension(shapes[index].intersection(area), shapely.get_dimensions(shapes[index]))
    return inside

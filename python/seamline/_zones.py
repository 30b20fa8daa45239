"""Districts, parcels and the like, within which a map's areas are counted."""

from __future__ import annotations

from typing import Any

import numpy as np

from ._errors import BadInput
from ._ground import Ground, library
from ._polygons import Features, Place
from ._shapes import single_parts, transformed


class Zones:
    """The polygons of a vector file on a map's grid. Features that have one name are one zone."""

    def __init__(self, path: Place, field: str | None, layer: str | None, ground: Ground, is_trusted: bool) -> None:
        shapely, features = library("shapely"), Features(path, None, layer)
        column = features.layer.column(field) if field else None
        if column is None:
            fault = f"has no field {field!r}, only" if field else "has the fields"
            raise BadInput(f"{features.name} {fault} {features.layer.heads}; name the one that has the names")
        # A date is as good a name as any, and JSON has none.
        names = [name if isinstance(name, str | int | float | None) else str(name) for name in column.tolist()]
        for index in (index for index, name in enumerate(names) if name is None or name != name or name == ""):
            raise features.error(index, f"has no {field}", "fill it in")
        for index in np.flatnonzero(shapely.get_dimensions(features.shapes) != 2)[:1].tolist():
            raise features.error(index, "is no polygon", "give each zone an outline")
        numbers = {name: number for number, name in enumerate(dict.fromkeys(names))}
        self.names: list[Any] = list(numbers)
        """In the order of the file."""

        shapes, features_of = features.placed(ground, is_trusted)
        parts, shapes_of = single_parts(transformed(shapes, ~ground.transform))
        rings, parts_of = shapely.get_rings(parts, return_index=True)
        points, ends = shapely.get_coordinates(rings), np.cumsum(shapely.get_num_coordinates(rings)).tolist()
        self.polygons: list[tuple[int, list[bytes]]] = [(numbers[names[it]], []) for it in features_of[shapes_of]]
        """The number of each one's zone, and its rings as columns and rows of float64."""
        for part, start, end in zip(parts_of.tolist(), [0, *ends], ends, strict=False):
            self.polygons[part][1].append(points[start:end].tobytes())

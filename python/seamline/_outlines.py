"""A map's patches as polygons. The engine traces them, and writes GeoParquet itself. GDAL writes a GeoPackage."""

from __future__ import annotations

import math
import os
import warnings
from pathlib import Path

import numpy as np

from . import _native
from ._calls import wait
from ._chunks import Array
from ._errors import BadInput
from ._ground import LATTICE, Ground
from ._legends import Legend
from ._maps import CODE_BITS, NO_DATA, Map, Pieces, new_layer
from ._polygons import Place
from ._surveyor import pixel_areas
from ._tables import number_in

# A patch that has so many vertices before it is finished is written in several parts. That bounds the memory.
VERTICES_MAX = 1 << 20
# A GeoParquet file ends with the row group that takes it past this size.
FILE_BYTES = 128 << 20
# A GeoPackage is opened for each write, and has its index updated, so it is given so many bytes of shapes at a time.
WRITE_BYTES = 64 << 20


def polygons(
    labels: Place,
    output: Place,
    *,
    legend: Legend | None = None,
    # Off by default, since only the pixels' own outlines give the map back. Turn it on for a client who wants smaller and
    # smoother polygons: 1.5 pixels leave a seventh of the vertices. See journal/simplifying-shared-borders.md.
    simplify: float | str | None = None,
    overwrite: bool = False,
    threads: int | None = None,
    cluster: Place | bool = False,
    token_file: Place | None = None,
) -> str:
    """Writes a polygon for each patch of a map: pixels of one class that share sides.

    `output` is a GeoPackage, or if it ends in `.parquet` a folder of GeoParquet files, which may be of any size and in
    a store. Each polygon has its class's `value`, its name as `class`, its `pixels` and its `hectares`. Returns
    the name of the output.

    `simplify` lets borders move by so many pixels, or by a length such as `"2m"`, and leaves no gap and no overlap.
    `pixels` and `hectares` are still those of the patch.

    A `cluster`, given as for `label`, outlines GeoParquet on its nodes. The files are the same.
    """
    if token_file is not None and not cluster:
        raise BadInput("a token is for a cluster; name that too")
    fleet = _native.Fleet() if cluster else None
    if fleet:
        if Path(output).suffix.lower() != ".parquet":
            raise BadInput(f"a cluster makes only GeoParquet; let {output} end in .parquet")
        wait(fleet.reach(None if isinstance(cluster, bool) else os.fspath(cluster), token_file))
    write_polygons(Pieces([Map(labels, legend)], threads), [""], output, simplify, overwrite, fleet)
    return os.fspath(output)


def write_polygons(
    pieces: Pieces,
    prefixes: list[str],
    output: Place,
    simplify: float | str | None,
    overwrite: bool,
    fleet: _native.Fleet | None = None,
) -> None:
    """The fields `value` and `class` of each map begin with its prefix."""
    ground, ending = pieces.ground, Path(output).suffix.lower()
    if ending != ".parquet" and (ending != ".gpkg" or "://" in os.fspath(output)):
        raise BadInput(f"{output} is no place for polygons; give a name that ends in .parquet, or on a disk in .gpkg")
    tolerance = None if simplify is None else tolerance_in_pixels(simplify, ground)
    fields = [(prefix, source.names) for prefix, source in zip(prefixes, pieces.maps, strict=True)]
    with pixel_areas(ground, pieces.side) as areas:
        how = areas, ground.transform.to_gdal(), VERTICES_MAX, tolerance
        if ending == ".parquet":
            crs = ground.globe.crs.to_json() if ground.crs else None
            if warning := pieces.engine.write_geoparquet(how, (output, overwrite, FILE_BYTES), fields, crs, fleet):
                warnings.warn(warning, stacklevel=3)
            return
        with new_layer(output, overwrite, ground.crs, "Polygon") as add:
            rows = Rows(fields)

            def take(keys: bytes, pixels: bytes, hectares: bytes, shapes: list[bytes]) -> None:
                rows.extend(keys, pixels, hectares, shapes)
                if rows.size >= WRITE_BYTES:
                    add(*rows.take_all())

            pieces.engine.outline(how, Path(output).parent, take)
            add(*rows.take_all())


def tolerance_in_pixels(given: float | str, ground: Ground) -> float:
    """Metres are counted by the longest step of one pixel, in any direction and anywhere on the grid."""
    text = str(given).strip()
    amount = number_in(text.removesuffix("m" if text.endswith("m") else "px"))
    if not 0 <= amount < math.inf:
        raise BadInput(f"borders cannot be simplified by {given!r}; give pixels or metres, such as 1.5 or 2m")
    if not text.endswith("m"):
        return amount
    if not ground.crs:
        raise BadInput(f"{ground.name} has no CRS, so the size of its pixels is not known; simplify by pixels")
    places = np.meshgrid(np.linspace(0.5, ground.width - 0.5, LATTICE), np.linspace(0.5, ground.height - 0.5, LATTICE))
    sides = np.stack(ground.sides(*places), axis=-1).reshape(-1, 3, 2)
    return amount / float(np.linalg.svd(sides[np.isfinite(sides).all(axis=(1, 2))], compute_uv=False).max())


class Rows:
    """Polygons from the engine that wait to be written."""

    def __init__(self, fields: list[tuple[str, dict[int, str]]]) -> None:
        self.fields = fields
        self.clear()

    def clear(self) -> None:
        self.keys, self.pixels, self.hectares, self.size = bytearray(), bytearray(), bytearray(), 0
        self.shapes: list[bytes] = []

    def extend(self, keys: bytes, pixels: bytes, hectares: bytes, shapes: list[bytes]) -> None:
        self.keys += keys
        self.pixels += pixels
        self.hectares += hectares
        self.shapes += shapes
        self.size += sum(map(len, shapes))

    def take_all(self) -> tuple[Array, dict[str, Array]]:
        """Their shapes as WKB, and their fields."""
        keys, shapes = np.frombuffer(self.keys, np.uint32), np.array(self.shapes, object)
        columns: dict[str, Array] = {}
        for place, (prefix, names) in enumerate(self.fields, 1):
            values = (keys >> CODE_BITS * (len(self.fields) - place) & NO_DATA).astype(np.int32)
            codes, places = np.unique(values, return_inverse=True)
            columns[f"{prefix}value"] = values
            columns[f"{prefix}class"] = np.array([names.get(code, str(code)) for code in codes.tolist()], object)[
                places
            ]
        columns["pixels"] = np.frombuffer(self.pixels, np.int64)
        columns["hectares"] = np.frombuffer(self.hectares) if self.hectares else np.full(len(keys), np.nan)
        self.clear()
        return shapes, columns

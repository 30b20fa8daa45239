"""The grid that a job's inputs are resampled to, and the tile indexes that only GDAL can read."""

from __future__ import annotations

import json
import os
import posixpath
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from . import _native
from ._errors import BadInput
from ._ground import library
from ._kept import kept
from ._layers import is_url, read_layer

# The engine reads an index in GeoJSON by itself.
INDEX_ENDINGS = (".gpkg", ".shp", ".fgb")
LOCATION = "location"


@dataclass(frozen=True)
class Placement:
    """The keywords that say how a raster is found, and on which grid it is read."""

    like: str | None = None
    crs: str | None = None
    resolution: float | None = None
    asset: str | None = None

    @staticmethod
    def of(options: Mapping[str, Any]) -> Placement:
        """`like` must be a name by now. The others may be as they are on a command line."""
        like, crs, resolution, asset = (options.get(key) for key in ("like", "crs", "resolution", "asset"))
        try:
            size = None if resolution is None else float(resolution)
        except (TypeError, ValueError):
            raise BadInput(f"the resolution is {resolution!r}; give the side of a pixel as one number") from None
        return Placement(None if like is None else os.fspath(like), crs_text(crs), size, asset)

    @property
    def grid(self) -> tuple[str | None, str | None, float | None]:
        return self.like, self.crs, self.resolution

    def reader(self, name: str | os.PathLike[str], is_only_a_grid: bool = False) -> _native.Reader:
        return _native.Reader(os.fspath(name), is_only_a_grid, self.grid, self.asset)


def crs_text(crs: Any) -> str | None:
    """Of a code, a text, or a CRS of pyproj or rasterio."""
    return None if crs is None else str(crs.to_wkt() if hasattr(crs, "to_wkt") else crs)


def readable(name: str) -> str:
    """The name by which the engine reads a raster, which is that of a copy in GeoJSON if it is a tile index."""
    if (text := index_as_geojson(name)) is None:
        return name

    # A series names its dates after their files.
    copy = Path(name).with_suffix(".geojson").name

    def make(folder: Path) -> None:
        (folder / copy).write_text(text)

    return str(kept(name, text, make) / copy)


def index_as_geojson(name: str) -> str | None:
    """The tile index that a vector file is, with absolute names. None if it is no such file."""
    if not name.lower().endswith(INDEX_ENDINGS):
        return None
    try:
        layer = read_layer(name, None)
    except BadInput:
        # A GeoPackage may hold a raster, about which the engine has advice.
        if name.lower().endswith(".gpkg"):
            return None
        raise
    locations = layer.column(LOCATION)
    if locations is None:
        raise BadInput(f"{name} has no field {LOCATION!r}; give a tile index such as gdaltindex writes")
    features = []
    for index, (location, bounds) in enumerate(zip(locations, library("shapely").bounds(layer.shapes), strict=True)):
        if not isinstance(location, str) or not location:
            raise layer.error(index, "names no file", "remove it")
        if is_url(name) and location.startswith(("/", "file:")) and not is_url(location.removeprefix("file://")):
            raise layer.error(index, f"names {location}, which is not a URL", "give an index that is on this machine")
        features.append({"properties": {LOCATION: beside(name, location)}, "bbox": bounds.tolist()})
    code = library("pyproj").CRS(layer.crs).to_epsg() if layer.crs else None
    crs = {"crs": {"properties": {"name": f"EPSG:{code}"}}} if code else {}
    return json.dumps({"type": "FeatureCollection", "features": features} | crs)


def beside(index: str, location: str) -> str:
    if is_url(location) or location.startswith("/"):
        return location
    if not is_url(index):
        return str(Path(index).resolve().parent / location)
    scheme, separator, rest = index.rpartition("://")
    return scheme + separator + posixpath.normpath(posixpath.join(posixpath.dirname(rest), location))

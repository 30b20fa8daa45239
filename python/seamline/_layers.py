"""A layer of a vector file, read whole or refused.

GDAL is only ever given a plain name on this machine. It would fetch a URL with settings and a cache of its own, and
pyogrio takes `!` and `;` in a path for parts of a URI.
"""

from __future__ import annotations

import contextlib
import datetime
import os
import secrets
import shutil
import tempfile
import warnings
import zipfile
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array
from ._errors import BadInput
from ._fork_safety import without_forks
from ._geojson import as_collection, check_all_was_read
from ._ground import library
from ._tables import Geometry, column_called, read_table

JSON_ENDINGS = (".geojson", ".json", ".geojsonl", ".geojsons")
SIDECARS = {
    ".shp": (".shx", ".dbf", ".prj", ".cpg"),
    ".csv": (".prj",),
    ".tab": (".dat", ".map", ".id", ".ind"),
    ".mif": (".mid",),
    ".gml": (".xsd",),
}
# QGIS keeps its styles and projects in a GeoPackage under these names.
TABLES_OF_QGIS = ("layer_styles", "qgis_projects")
# pyogrio takes this for a Shapefile that states none. Any stated one is converted to UTF-8 by GDAL.
UNSTATED_ENCODING = "ISO-8859-1"
HOW_TO_CONVERT = "give a GeoJSON file or a GeoPackage, which ogr2ogr makes of any vector file"


@dataclass
class Layer:
    name: str
    shapes: Array
    crs: str | None
    ids: Array
    """What its file calls each feature: a number, which in a CSV file is that of its line."""
    heads: list[str]
    columns: list[Array]
    noun: str = "feature"
    is_crs_chosen: bool = True
    """A GeoJSON file claims to be in degrees unless it says otherwise, even if it is in pixels."""

    def column(self, field: str) -> Array | None:
        at = column_called(field, self.heads, self.name)
        return None if at is None else self.columns[at]

    def error(self, index: int, fault: str, fix: str) -> BadInput:
        return BadInput(f"{self.name}: {self.noun} {self.ids[index]} {fault}; {fix}")


def is_url(name: str) -> bool:
    return "://" in name or name.startswith("/vsi")


@contextlib.contextmanager
def plainly_named(folder: str) -> Iterator[Path]:
    """Another path to a folder, which has none of the characters that its own may have."""
    handle = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield Path(f"/proc/self/fd/{handle}")
    finally:
        os.close(handle)


def read_layer(name: str, layer: str | None) -> Layer:
    shapely = library("shapely")
    with tempfile.TemporaryDirectory(prefix="seamline-") as scratch, plainly_named(scratch) as folder:
        # GDAL remembers things by a file's name, so no name is used twice.
        stem = folder / secrets.token_hex(8)
        try:
            path = unpacked(staged(name, stem), stem)
            found = table_in(path, name) if path.suffix == ".csv" else layer_in(path, name, layer)
        except UnicodeDecodeError:
            raise BadInput(f"{name} is not in UTF-8; save it so") from None
        except (OSError, zipfile.BadZipFile, zlib.error, NotImplementedError) as error:
            raise BadInput(f"{name} cannot be read: {getattr(error, 'strerror', error)}") from None
        found.shapes = shapely.force_2d(found.shapes)
        points, owners = shapely.get_coordinates(found.shapes, return_index=True)
        is_sound = shapely.get_num_coordinates(found.shapes) > 0
        is_sound[owners[~np.isfinite(points).all(axis=1)]] = False
        for index in np.flatnonzero(~is_sound)[:1].tolist():
            raise found.error(index, "has no valid shape", "draw it again, or remove it")
        if path.suffix in JSON_ENDINGS:
            check_all_was_read(path, name, len(points))
    return found


def staged(name: str, stem: Path) -> Path:
    """Puts a file and its sidecars at `stem`, with their endings: links to those on a disk, and copies of others."""
    ending = PurePosixPath(name).suffix
    # GDAL opens a .gdb.zip by both of its endings.
    ending = name[-8:] if name.lower().endswith(".gdb.zip") else ending if ending[1:].isalnum() else ""
    sidecars = [spelt for it in SIDECARS.get(ending.lower(), ()) for spelt in (it, it.upper())]
    if is_url(name):
        _native.copy_with_sidecars(name, ending, sidecars, stem)
    else:
        Path(f"{stem}{ending}").symlink_to(Path(name).resolve(strict=True))
        for sidecar in sidecars:
            if os.path.lexists(beside := name.removesuffix(ending) + sidecar):
                Path(f"{stem}{sidecar}").symlink_to(Path(beside).resolve(strict=True))
    for spelt in [ending, *sidecars]:
        if os.path.exists(f"{stem}{spelt}") and not os.path.exists(f"{stem}{spelt.lower()}"):
            os.rename(f"{stem}{spelt}", f"{stem}{spelt.lower()}")
        # GDAL takes a .prj that it may not read for none.
        if os.path.isfile(f"{stem}{spelt.lower()}") and not os.access(f"{stem}{spelt.lower()}", os.R_OK):
            raise BadInput(f"{name.removesuffix(ending)}{spelt} cannot be read: Permission denied")
    return Path(f"{stem}{ending.lower()}")


def unpacked(path: Path, stem: Path) -> Path:
    """The one text of shapes in an archive, so that it is checked like any other. GDAL reads all else where it lies."""
    if path.suffix not in (".zip", ".kmz"):
        return path
    with zipfile.ZipFile(path) as archive:
        members = [it for it in archive.namelist() if not it.startswith("__MACOSX/")]
        texts = [it for it in members if it.lower().endswith((*JSON_ENDINGS, ".csv", ".kml"))]
        if len(texts) != 1 or (path.suffix == ".zip" and len(members) > 1):
            return path
        text = Path(f"{stem}{PurePosixPath(texts[0]).suffix.lower()}")
        with archive.open(texts[0]) as packed, text.open("xb") as file:
            shutil.copyfileobj(packed, file)
    return text


@without_forks()
def table_in(path: Path, name: str) -> Layer:
    lines, heads, columns = read_table(path, name)
    pyproj, projection = library("pyproj"), path.with_suffix(".prj")
    try:
        crs = pyproj.CRS(projection.read_text("utf-8-sig")).to_string() if projection.exists() else None
    except pyproj.exceptions.CRSError:
        raise BadInput(f"the .prj beside {name} holds no CRS; mend it, or remove it") from None
    shapes, crs = Geometry(heads, name).shapes(columns, [f"line {line}" for line in lines], crs)
    return Layer(name, shapes, crs, np.array(lines, int), heads, columns, noun="line")


@without_forks()
def layer_in(path: Path, name: str, layer: str | None) -> Layer:
    pyogrio, shapely = library("pyogrio"), library("shapely")
    try:
        if not len(listed := pyogrio.list_layers(path)):
            raise BadInput(f"{name} has no layer; {HOW_TO_CONVERT}")
        # In some formats the layer has the name of its file.
        names = {PurePosixPath(name).stem if own == path.stem else str(own): str(own) for own, _ in listed}
        with_shapes = [shown for shown, (_, kind) in zip(names, listed, strict=False) if kind]
        choices = with_shapes or [shown for shown in names if shown not in TABLES_OF_QGIS]
        if layer is None and len(choices) > 1:
            raise BadInput(f"{name} has the layers {choices}; name one as the layer")
        layer = choices[0] if layer is None and choices else layer
        about, ids, geometries, columns = features_in(path, name, names.get(layer or "", layer))
    except (pyogrio.errors.DataSourceError, pyogrio.errors.DataLayerError) as error:
        why = str(error).replace(str(path.with_suffix("")), os.path.splitext(name)[0])
        raise BadInput(f"{name} cannot be read: {why}; {HOW_TO_CONVERT}") from None
    heads, crs = [str(head) for head in about["fields"]], about["crs"]
    if about["encoding"] == UNSTATED_ENCODING:
        heads, columns = in_utf8_if_valid(heads, list(columns))
    if not crs and path.with_suffix(".prj").exists() and path.with_suffix(".prj").read_bytes().strip():
        raise BadInput(f"the .prj beside {name} holds no CRS; mend it, or remove it")
    if geometries is None:
        is_filled = np.array([any(str(cell or "").strip() for cell in row) for row in zip(*columns)], bool)
        ids, columns = ids[: len(is_filled)][is_filled], [column[is_filled] for column in columns]
        shapes, crs = Geometry(heads, name).shapes(columns, [f"feature {it}" for it in ids], None)
    else:
        shapes = shapely.from_wkb(geometries, on_invalid="ignore")
    is_crs_chosen = crs not in ("EPSG:4326", "EPSG:4979") or path.suffix not in JSON_ENDINGS
    return Layer(name, shapes, crs, ids, heads, list(columns), is_crs_chosen=is_crs_chosen)


def features_in(path: Path, name: str, layer: str | None) -> Any:
    """As pyogrio gives them. JSON has no dates, and GDAL would take a name such as 12-05-06 for one."""
    read = library("pyogrio").raw.read
    if path.suffix not in JSON_ENDINGS:
        return read(path, layer=layer, return_fids=True)
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", ".*does not support open option DATE_AS_STRING")
        about, ids, geometries, columns = read(path, layer=layer, return_fids=True, DATE_AS_STRING="YES")
    if any(map(has_times, columns)) and library("pyogrio").read_info(path, layer=layer)["driver"] == "GeoJSONSeq":
        # The reader of sequences ignores that option.
        _, _, geometries, columns = read(as_collection(path, name), DATE_AS_STRING="YES")
    return about, ids, geometries, columns


def has_times(column: Array) -> bool:
    return column.dtype.kind == "M" or (column.dtype == object and any(isinstance(it, datetime.time) for it in column))


def in_utf8_if_valid(heads: list[str], columns: list[Array]) -> tuple[list[str], list[Array]]:
    """Texts that were read as Latin-1, as UTF-8 if they all are valid in that. Real words in Latin-1 hardly ever are."""

    def recoded(cell: object) -> object:
        return cell.encode(UNSTATED_ENCODING).decode() if isinstance(cell, str) else cell

    try:
        texts = [np.array([*map(recoded, it)], object) if it.dtype == object else it for it in columns]
        return [str(recoded(head)) for head in heads], texts
    except UnicodeError:
        return heads, columns

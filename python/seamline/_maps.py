"""A finished map, read a window at a time, and the vector files that are made of it."""

from __future__ import annotations

import contextlib
import operator
import os
import shutil
import sqlite3
import tempfile
import warnings
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, Window, windows
from ._errors import BadInput, Failed
from ._fork_safety import without_forks
from ._ground import Ground, library
from ._layers import plainly_named
from ._legends import Codebook, Legend
from ._placement import readable
from ._polygons import Place
from ._surveyor import pixel_areas

WINDOW_SIDE = 1024
CODE_BITS = 16
CODES = 1 << CODE_BITS
NO_DATA = CODES - 1
SQUARE_METRES_PER_HECTARE = 10_000
THREADS_MAX = 1024

# The pixels and the hectares of each code.
Amounts = dict[int, tuple[int, float | None]]


class Map:
    """A raster of one band of class codes."""

    def __init__(self, name: Place, legend: Legend | None = None, is_only_a_grid: bool = False) -> None:
        """If it `is_only_a_grid`, its files are not listed, and it cannot be read."""
        self.name = os.fspath(name)
        self.reader = _native.Reader(readable(self.name), is_only_a_grid)
        if self.reader.shape[0] != 1:
            raise BadInput(f"{self.name} has {self.reader.shape[0]} bands; give a map, which has one of class codes")
        self.ground = Ground.of(self.reader)
        self.codebook = Codebook.of(legend)
        if self.codebook:
            self.reader.check_codes([(code, name) for name, code in self.codebook.classes])
        else:
            self.codebook = Codebook(tuple((name, code) for code, name in self.reader.class_names()))
        self.names = {code: name for name, code in self.codebook.classes}
        """Of its classes, by their codes, as far as they are known."""
        self.is_255_a_class = self.has_room_for_255(self.names)
        """Otherwise it means no data."""

    def has_room_for_255(self, names: Collection[int]) -> bool:
        """Whether 255 is a code like any other, among classes with these codes.

        It stands for no data only in a map of bytes that has no other mark for that, and whose classes all lie below it.
        """
        return self.reader.has_holes or not self.reader.is_byte or max(names, default=255) >= 255

    def name_of(self, code: int) -> str:
        return self.names.get(code, str(code))

    def read(self, part: Window, once: bool = False) -> Array:
        """The codes in a window."""
        content, flags = self.reader.read(part.top, part.left, part.height, part.width, once)
        values = np.where(np.frombuffer(flags, bool), np.frombuffer(content, np.float32), np.float32(NO_DATA))
        with np.errstate(invalid="ignore"):
            codes: Array = values.astype(np.uint16)
        if not (codes == values).all():
            raise BadInput(f"{self.name} holds {values[codes != values][0]}, which is no class's code; give a map")
        if not self.is_255_a_class:
            codes[codes == 255] = NO_DATA
        return codes.reshape(part.height, part.width)

    def windows(self) -> Iterator[tuple[Window, Array]]:
        """All of it, row by row."""
        for part in windows(self.ground.height, self.ground.width, WINDOW_SIDE, WINDOW_SIDE):
            yield part, self.read(part, once=True)


class Pieces:
    """One map, or two on one grid, which the engine's threads go through in squares of `span` windows each way.

    What it counts and outlines are *keys*: the codes of one map, or the first map's code above the bits of the second's.
    """

    def __init__(self, maps: list[Map], threads: int | None, span: int = 1) -> None:
        check_threads(threads)
        self.maps, self.side = maps, span * WINDOW_SIDE
        self.ground = max((source.ground for source in maps), key=lambda ground: (bool(ground.crs), ground.is_placed))
        self.engine = _native.Pieces([(source.reader, source.is_255_a_class) for source in maps], threads, self.side)

    def totals(self, zones: list[tuple[int, list[bytes]]] | None = None) -> list[tuple[int, int, int, float | None]]:
        """Each zone and key that has pixels, with their number and their hectares. Without zones, all are in zone 0."""
        with pixel_areas(self.ground, self.side) as areas:
            return self.engine.totals(areas, zones)


def check_threads(threads: int | None) -> None:
    if threads is not None and not 1 <= operator.index(threads) <= THREADS_MAX:
        raise BadInput(f"there cannot be {threads} threads; give from 1 to {THREADS_MAX}")


def layer_name(stem: str) -> str:
    """That of its file, unless a GeoPackage has no room for that: it reserves some beginnings, and is in UTF-8."""
    name = os.fsencode(stem).decode("utf-8", "replace")
    is_reserved = name.lower().startswith(("gpkg", "sqlite_", "rtree_", "layer_styles"))
    return name if name[:1].isalnum() and not is_reserved else f"map {name}"


@contextlib.contextmanager
def new_layer(
    output: Place, overwrite: bool, crs: str | None, kind: str
) -> Iterator[Callable[[Array, dict[str, Array]], None]]:
    """Gives a way to add shapes, as WKB, with their fields to a GeoPackage, which appears whole or not at all."""
    path, pyogrio = Path(output), library("pyogrio")
    if path.suffix.lower() != ".gpkg" or "://" in os.fspath(output):
        raise BadInput(f"{output} is not the path of a GeoPackage; let it end in .gpkg")
    taken = BadInput(f"{output} exists, and may have been edited; name another file, or say overwrite=True")
    if not overwrite and os.path.lexists(path):
        raise taken
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        scratch = tempfile.TemporaryDirectory(dir=path.parent, prefix=".seamline-")
    except OSError as error:
        raise BadInput(f"{output} cannot be written: {error.strerror}") from None
    with scratch, plainly_named(scratch.name) as folder:
        result, layer = _native.NewFile(path, overwrite=overwrite), layer_name(path.stem)
        draft, count = folder / "draft.gpkg", 0
        failure = f"{output} could not be written whole; is its disk full?"

        @without_forks()
        def add(shapes: Array, fields: dict[str, Array]) -> None:
            nonlocal count
            how: dict[str, Any] = {"geometry_type": kind, "crs": crs, "append": draft.exists(), "layer": layer}
            # Older releases of QGIS warn of any later version.
            how["dataset_options"] = {} if draft.exists() else {"VERSION": "1.2"}
            with warnings.catch_warnings():
                warnings.filterwarnings("ignore", "'crs' was not provided")
                try:
                    pyogrio.raw.write(draft, shapes, [*fields.values()], [*fields], **how)
                except (pyogrio.errors.DataSourceError, pyogrio.errors.DataLayerError) as error:
                    raise Failed(failure) from error
            count += len(shapes)

        yield add
        if not is_whole(draft, layer, count):
            raise Failed(failure)
        with draft.open("rb") as file:
            shutil.copyfileobj(file, result)
        if not overwrite and os.path.lexists(path):
            raise taken
        result.publish()


@without_forks()
def is_whole(geopackage: Path, layer: str, count: int) -> bool:
    """Whether it has so many shapes, with their index and their extent.

    GDAL writes the last two as it closes the file, and pyogrio raises nothing if that fails.
    """
    index = f"rtree_{layer}_geom"
    tables = (name.replace('"', '""') for name in (layer, f"{index}_rowid"))
    triggers = "select count(*) from sqlite_master where type = 'trigger' and name in (?, ?)"
    try:
        with contextlib.closing(sqlite3.connect(geopackage)) as database:
            counts = [database.execute(f'select count(*) from "{table}"').fetchone() for table in tables]
            counts += database.execute("select feature_count from gpkg_ogr_contents")
            (extents,) = database.execute("select count(min_x) from gpkg_contents").fetchone()
            (found,) = database.execute(
                triggers, (f"{index}_insert", f"trigger_insert_feature_count_{layer}")
            ).fetchone()
    except sqlite3.Error:
        return False
    return bool(counts == [(count,)] * 3 and (extents or not count) and found == 2)

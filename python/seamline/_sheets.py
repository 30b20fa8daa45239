"""A map cut into the sheets of an index."""

from __future__ import annotations

import glob
import os
import shutil
import tempfile
import threading
import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import numpy as np

from . import _native
from ._chunks import Array, Window, windows
from ._errors import BadInput, Failed
from ._fork_safety import without_forks
from ._geotiff import write_verified
from ._ground import Ground, library
from ._layers import is_url
from ._legends import Legend
from ._maps import NO_DATA, Map, Pieces
from ._polygons import BLOCK_SIDE, Place
from ._zones import Zones

PLACEHOLDER = "{name}"
BYTE_NO_DATA = 255
# A sheet is read in squares of so many of its blocks each way.
BLOCKS_READ = 2


@dataclass
class Sheet:
    path: Path
    window: Window
    polygons: list[tuple[int, list[bytes]]]


def sheets(
    labels: Place,
    index: Place,
    output: Place,
    *,
    field: str = "name",
    layer: str | None = None,
    legend: Legend | None = None,
    overwrite: bool = False,
    trust_input: bool = False,
    threads: int | None = None,
) -> list[str]:
    """Writes a GeoTIFF for each polygon of the vector file `index` that reaches into a map.

    In `output`, `{name}` stands for the polygon's `field`. A sheet is on the map's own grid, and has the pixels whose
    centres its polygon covers, so sheets that share their borders add up to the map. Returns the names of the files.
    """
    pattern = os.fspath(output)
    if PLACEHOLDER not in pattern or is_url(pattern) or not pattern.lower().endswith((".tif", ".tiff")):
        raise BadInput(f"{pattern} is no pattern for sheets; give a path on a disk, such as 'sheets/{PLACEHOLDER}.tif'")
    began = _native.Logs(Path(pattern), PLACEHOLDER)
    source = Map(labels, legend)
    pieces, zones = Pieces([source], threads), Zones(index, field, layer, source.ground, trust_input)
    planned = list(plan(zones, source.ground, pattern, os.fspath(index)))
    for sheet in planned:
        if not overwrite and os.path.lexists(sheet.path):
            raise BadInput(f"{sheet.path} exists, and may have been edited; name other files, or say overwrite=True")
    # This also finds a map that is none, before anything is written.
    codes = {*source.names, *(code for _, code, _, _ in pieces.totals(zones.polygons))}
    cutter = Cutter(source, BYTE_NO_DATA if max(codes, default=0) < BYTE_NO_DATA else NO_DATA, overwrite, began)
    with ThreadPoolExecutor(threads or len(os.sched_getaffinity(0))) as pool:
        try:
            return list(pool.map(cutter.write, planned))
        finally:
            cutter.has_ended.set()


def plan(zones: Zones, ground: Ground, pattern: str, index: str) -> Iterator[Sheet]:
    by_zone: dict[int, list[tuple[int, list[bytes]]]] = {}
    for polygon in zones.polygons:
        by_zone.setdefault(polygon[0], []).append(polygon)
    for zone, polygons in by_zone.items():
        name = str(zones.names[zone])
        if "/" in name or "\0" in name or not name.strip("."):
            raise BadInput(f"{index} has a sheet called {name!r}, which no file can be; rename it")
        x, y = np.frombuffer(b"".join(rings[0] for _, rings in polygons)).reshape(-1, 2).T
        # A centre on a border belongs to the sheet to its left or below it.
        left, right = np.clip(np.floor([x.min() + 0.5, x.max() + 0.5]), 0, ground.width).astype(int).tolist()
        top, bottom = np.clip(np.ceil([y.min() - 0.5, y.max() - 0.5]), 0, ground.height).astype(int).tolist()
        if top < bottom and left < right:
            yield Sheet(
                Path(pattern.replace(PLACEHOLDER, name)), Window(top, left, bottom - top, right - left), polygons
            )


def palette_of(name: str) -> dict[int, Any]:
    """The colours of a VRT, or of a GeoTIFF on a disk. The engine reads none, and GDAL is given nothing that it might fetch."""
    if name.lower().endswith(".vrt"):
        entries = ElementTree.fromstring(_native.read_text(name) or b"").iterfind("VRTRasterBand/ColorTable/Entry")
        return {code: tuple(int(it.get(f"c{part}", 255)) for part in "1234") for code, it in enumerate(entries)}
    if is_url(name) or not name.lower().endswith((".tif", ".tiff")):
        return {}
    if not os.path.exists(name):
        # A pattern has the colours of its first file.
        return next(map(palette_of, sorted(filter(os.path.exists, glob.glob(name)))), {})
    rasterio = library("rasterio")
    with without_forks(), warnings.catch_warnings():
        warnings.simplefilter("ignore", rasterio.errors.NotGeoreferencedWarning)
        with rasterio.open(Path(name), driver="GTiff") as file:
            return dict(file.colormap(1)) if file.colorinterp[0] == rasterio.enums.ColorInterp.palette else {}


class Cutter:
    """Writes sheets on any thread, each whole or not at all."""

    def __init__(self, source: Map, nodata: int, overwrite: bool, began: _native.Logs) -> None:
        self.source, self.nodata, self.overwrite, self.began = source, nodata, overwrite, began
        self.kind = np.uint8 if nodata == BYTE_NO_DATA else np.uint16
        self.palette = {code: it for code, it in palette_of(source.reader.name).items() if code < nodata}
        self.has_ended = threading.Event()
        """Is set at Ctrl-C, or once a sheet has failed."""

    def parts(self, sheet: Sheet) -> Iterator[tuple[Window, Array]]:
        side = BLOCKS_READ * BLOCK_SIDE
        for part in windows(sheet.window.height, sheet.window.width, side, side):
            if self.has_ended.is_set():
                raise Failed(f"{sheet.path} was given up")
            placed = Window(sheet.window.top + part.top, sheet.window.left + part.left, part.height, part.width)
            is_covered = np.frombuffer(_native.covered_pixels(sheet.polygons, astuple(placed)), bool)
            if is_covered.any():
                codes = np.where(is_covered.reshape(part.height, part.width), self.source.read(placed), NO_DATA)
                yield part, np.minimum(codes, self.nodata).astype(self.kind)

    def write(self, sheet: Sheet) -> str:
        ground, window = self.source.ground, sheet.window
        transform = ground.transform @ library("affine").Affine.translation(window.left, window.top)
        profile = {"width": window.width, "height": window.height, "crs": ground.crs, "transform": transform}
        profile |= {"dtype": self.kind, "nodata": self.nodata, "compress": "deflate", "bigtiff": "if_safer"}
        profile |= {"tiled": True, "blockxsize": BLOCK_SIDE, "blockysize": BLOCK_SIDE}
        try:
            sheet.path.parent.mkdir(parents=True, exist_ok=True)
            scratch = tempfile.TemporaryDirectory(dir=sheet.path.parent, prefix=".seamline-")
        except OSError as error:
            raise BadInput(f"{sheet.path} cannot be written: {error.strerror}") from None
        with scratch:
            result = _native.NewFile(sheet.path, like=self.source.reader, overwrite=self.overwrite, began=self.began)
            draft, tags = (
                Path(scratch.name, "draft.tif"),
                {f"CLASS_{code}": it for code, it in self.source.names.items()},
            )
            write_verified(draft, profile, tags, self.parts(sheet), self.palette)
            with draft.open("rb") as file:
                shutil.copyfileobj(file, result)
            # GDAL puts a CRS that a GeoTIFF cannot hold into a sidecar.
            sidecar = draft.with_name("draft.tif.aux.xml")
            result.publish(sidecar.read_bytes() if sidecar.exists() else None)
        return os.fspath(sheet.path)

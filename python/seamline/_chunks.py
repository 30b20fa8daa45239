"""Plain Zarr arrays, written a chunk at a time. The metadata comes last, so an unfinished array cannot be opened."""
from __future__ import annotations

import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _native

Array = np.ndarray[Any, Any]
Georeference = tuple[str | None, Sequence[float] | None]


@dataclass(frozen=True)
class Window:
    """A rectangle of pixels."""

    top: int
    left: int
    height: int
    width: int

    def __str__(self) -> str:
        return f"the window of {self.height} x {self.width} pixels at row {self.top}, column {self.left}"

    @property
    def slices(self) -> tuple[slice, slice]:
        return slice(self.top, self.top + self.height), slice(self.left, self.left + self.width)


def windows(height: int, width: int, rows: int, columns: int) -> Iterator[Window]:
    """A grid of windows with so many rows and columns each. The last ones are cut off at the image's border."""
    for top in range(0, height, rows):
        for left in range(0, width, columns):
            yield Window(top, left, min(rows, height - top), min(columns, width - left))


class ChunkedArray:
    """A Zarr array of version 2 with the axes (bands, y, x). Each chunk is a square with all the bands."""

    def __init__(self, name: str, side: int) -> None:
        self.folder = _native.Folder(name)
        self.side = side

    def key(self, top: int, left: int) -> str:
        return f"0/{top // self.side}/{left // self.side}"

    def has(self, window: Window) -> bool:
        return self.folder.has(self.key(window.top, window.left))

    def put(self, top: int, left: int, values: Array) -> bool:
        """Writes the chunk that begins at this pixel. Returns False if somebody has written it already."""
        missing = [(0, 0), (0, self.side - values.shape[1]), (0, self.side - values.shape[2])]
        return self.folder.put(self.key(top, left), np.pad(values, missing).tobytes(), zstd=True)

    def get_bytes(self, window: Window) -> Array:
        """The chunk of an array of bytes that has this window, and has been written."""
        content = self.folder.get(self.key(window.top, window.left), zstd=True) or b""
        return np.frombuffer(content, np.uint8).reshape(-1, self.side, self.side)[:, : window.height, : window.width]

    def stored_bytes(self, window: Window) -> int:
        return len(self.folder.get(self.key(window.top, window.left)) or b"")

    def finish(self, shape: Sequence[int], kind: Any, georeference: Georeference, **attributes: Any) -> None:
        """Makes it an array. Attributes that are None are left out."""
        crs, transform = georeference
        attributes |= {"_ARRAY_DIMENSIONS": ["band", "y", "x"], "crs_wkt": crs}
        if crs:
            # This is where GDAL looks.
            code = crs.removeprefix("EPSG:")
            attributes["_CRS"] = {"wkt": crs} if code == crs else {"url": f"http://www.opengis.net/def/crs/EPSG/0/{code}"}
        if transform:
            attributes["GeoTransform"] = " ".join(repr(float(number)) for number in transform)
        metadata = {
            "zarr_format": 2,
            "shape": list(shape),
            "chunks": [shape[0], self.side, self.side],
            "dtype": np.dtype(kind).str,
            "order": "C",
            "compressor": {"id": "zstd", "level": 1},
            "filters": None,
            "fill_value": None,
            "dimension_separator": "/",
        }
        given = {name: value for name, value in attributes.items() if value is not None}
        self.folder.put(".zattrs", json.dumps(given, indent=2).encode())
        self.folder.put(".zarray", json.dumps(metadata, indent=2).encode())

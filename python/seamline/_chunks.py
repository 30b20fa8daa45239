"""Plain Zarr arrays, written a chunk at a time. The metadata comes last, so an unfinished array cannot be opened."""
from __future__ import annotations

import json
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from . import _native
from ._errors import Failed

Array = np.ndarray[Any, Any]

# The most values in a chunk of a coordinate.
COORDINATE_CHUNK = 1 << 18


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


@dataclass(frozen=True)
class Coordinate:
    """An array that describes another."""

    dimensions: Sequence[str]
    values: Any
    """They may be lazy."""
    attributes: dict[str, Any]


def windows(height: int, width: int, rows: int, columns: int) -> Iterator[Window]:
    """A grid of windows with so many rows and columns each. The last ones are cut off at the image's border."""
    for top in range(0, height, rows):
        for left in range(0, width, columns):
            yield Window(top, left, min(rows, height - top), min(columns, width - left))


def runs_of(flags: Array) -> list[list[int]]:
    """With the flags numbered row by row, the first of each run that is set, and the first after that run."""
    edges = np.flatnonzero(np.diff(flags.ravel(), prepend=False, append=False))
    return list(edges.reshape(-1, 2).tolist())


class ChunkedArray:
    """A Zarr array of version 2 with the axes (bands, y, x). Each chunk is a square with all the bands."""

    METADATA_FILE = ".zarray"
    ATTRIBUTES_FILE = ".zattrs"
    """It outlasts the metadata, which an update withdraws."""
    GROUP_FILES: Sequence[str] = (".zmetadata", ".zgroup")
    """Those that make a group of it."""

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

    def put_chunk(self, window: Window, chunk: _native.Chunk) -> bytes | None:
        """Gives its tail, unless somebody has written it already."""
        return self.folder.put_chunk(self.key(window.top, window.left), chunk)

    def find(self, rows: int, columns: int) -> Array:
        """Whether each chunk has been written, by rows and columns."""
        return np.frombuffer(self.folder.find_chunks(rows, columns), bool).reshape(rows, columns)

    def final_key(self, window: Window) -> str:
        """That of the file from which readers take it."""
        return self.key(window.top, window.left)

    def find_final(self, rows: int, columns: int) -> Array:
        """Whether each window's such file has been written."""
        return self.find(rows, columns)

    def remove(self, windows: Iterable[Window]) -> None:
        self.folder.remove([self.key(window.top, window.left) for window in windows])

    def file_of(self, window: Window) -> str:
        return f"{self.folder.name}/{self.key(window.top, window.left)}"

    def stored(self, window: Window) -> bytes:
        """The compressed chunk that has this window, or nothing."""
        return self.folder.get(self.key(window.top, window.left)) or b""

    def tail(self, window: Window) -> bytes:
        """The last bytes of that, which include its checksum."""
        return self.folder.tail(self.key(window.top, window.left))

    def get_bytes(self, window: Window) -> Array:
        """The chunk of an array of bytes that has this window, and has been written."""
        return self.decode(self.stored(window), window)

    def decode(self, stored: bytes, window: Window) -> Array:
        try:
            return self.as_bytes(_native.decompress(stored), window)
        except ValueError as error:
            raise Failed(f"{self.file_of(window)} is damaged ({error}); remove it, and repeat the call") from None

    def as_bytes(self, content: bytes, window: Window) -> Array:
        return np.frombuffer(content, np.uint8).reshape(-1, self.side, self.side)[:, : window.height, : window.width]

    def attributes(self) -> dict[str, Any]:
        """Those that it was finished with, if it has been."""
        return dict(json.loads(self.folder.get(self.ATTRIBUTES_FILE) or "{}"))

    def finish(self, shape: Sequence[int], kind: Any, attributes: dict[str, Any]) -> None:
        """Makes it an array."""
        for name, content in self.metadata(shape, kind, attributes).items():
            put_json(self.folder, name, content)

    def metadata(self, shape: Sequence[int], kind: Any, attributes: dict[str, Any]) -> dict[str, Any]:
        """The files that make it an array, in the order in which to write them."""
        return {".zattrs": attributes, ".zarray": array_metadata(shape, [shape[0], self.side, self.side], kind)}

    def finish_group(
        self, group: _native.Folder, variable: str, metadata: dict[str, Any], coordinates: dict[str, Coordinate]
    ) -> None:
        """Makes it the only variable of a group."""
        finish_group(group, variable, metadata, coordinates, {})


def array_metadata(shape: Sequence[int], chunk: Sequence[int], kind: Any) -> dict[str, Any]:
    return {
        "zarr_format": 2,
        "shape": list(shape),
        "chunks": list(chunk),
        "dtype": np.dtype(kind).str,
        "order": "C",
        "compressor": {"id": "zstd", "level": 1},
        "filters": None,
        "fill_value": None,
        "dimension_separator": "/",
    }


def finish_group(
    folder: _native.Folder, variable: str, metadata: dict[str, Any], coordinates: dict[str, Coordinate], attributes: dict[str, Any]
) -> None:
    """Makes a group of one variable, whose chunks have been written, and of its coordinates."""
    files = {".zattrs": attributes}
    for name, coordinate in coordinates.items():
        files[f"{name}/.zattrs"] = coordinate.attributes | {"_ARRAY_DIMENSIONS": list(coordinate.dimensions)}
        files[f"{name}/.zarray"] = put_coordinate(folder, name, coordinate.values)
    files |= {f"{variable}/{name}": content for name, content in metadata.items()}
    group = {".zgroup": {"zarr_format": 2}}
    index = {".zmetadata": {"zarr_consolidated_format": 1, "metadata": files | group}}
    for name, content in (files | index | group).items():
        put_json(folder, name, content)


def put_coordinate(folder: _native.Folder, name: str, values: Any) -> dict[str, Any]:
    """Writes its chunks, and returns its `.zarray`."""
    chunk = [min(side, round(COORDINATE_CHUNK ** (1 / values.ndim))) for side in values.shape]
    for index in np.ndindex(*(-(-side // step) for side, step in zip(values.shape, chunk))):
        part = np.asarray(values[tuple(slice(at * step, (at + 1) * step) for at, step in zip(index, chunk))])
        padded = np.zeros(chunk, values.dtype)
        padded[tuple(map(slice, part.shape))] = part
        folder.put("/".join(map(str, [name, *(index or [0])])), padded.tobytes(), zstd=True)
    return array_metadata(values.shape, chunk, values.dtype)


def put_json(folder: _native.Folder, name: str, content: Any) -> None:
    folder.put(name, json.dumps(content, indent=2).encode())

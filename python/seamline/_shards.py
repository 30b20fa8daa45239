"""A sharded Zarr array, of which `label` can fetch many chunks in one request.

Each window is first *staged* as a file of its own, so that a stopped run loses none, and any worker may make any window.
When all are there, those of each shard are *packed* into it, and then removed. A shard has all the windows that are wanted in
it, and overrules any that is still staged. An update stages a shard's sound windows again before it removes that shard.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, ChunkedArray, Coordinate, Window, put_coordinate, put_json
from ._errors import Failed

# The folder of the store in which windows are staged.
STAGED_FOLDER = "windows"
# A shard is held in memory while it is packed, so it has at most so many pixels and windows a side.
SHARD_PIXELS, SHARD_WINDOWS = 4096, 8
REQUESTS_AT_ONCE = 16
SHARDS_AT_ONCE = 4

INDEX = np.dtype("<u8")
ABSENT = 2**64 - 1
CHECKSUM_BYTES, TAIL_BYTES = 4, 8
LITTLE_ENDIAN = {"name": "bytes", "configuration": {"endian": "little"}}
CODECS = [LITTLE_ENDIAN, {"name": "zstd", "configuration": {"level": 1, "checksum": True}}]


def shard_side(window: int) -> int:
    """The pixels on a side of a new store's shards."""
    return window * max(1, min(SHARD_WINDOWS, SHARD_PIXELS // window))


def z_order(row: int, column: int) -> int:
    return 2 * int(f"{row:b}", 4) + int(f"{column:b}", 4)


def encode_shard(chunks: dict[tuple[int, int], bytes], count: int) -> bytes:
    """A shard of `count` chunks a side. Its index comes first, and chunks that are neighbours lie close together."""
    index = np.full((count, count, 2), ABSENT, INDEX)
    places, offset = sorted(chunks, key=lambda place: z_order(*place)), index.nbytes + CHECKSUM_BYTES
    for place in places:
        index[place] = offset, len(chunks[place])
        offset += len(chunks[place])
    checksum = _native.crc32c(index.tobytes()).to_bytes(CHECKSUM_BYTES, "little")
    return b"".join([index.tobytes(), checksum, *(chunks[place] for place in places)])


class Shard:
    """One that has been written, and is open."""

    def __init__(self, file: _native.File, count: int) -> None:
        self.file, length = file, 2 * count * count * INDEX.itemsize
        head = file.read(0, min(length + CHECKSUM_BYTES, file.size))
        index, checksum = head[:length], head[length:]
        if checksum != _native.crc32c(index).to_bytes(CHECKSUM_BYTES, "little"):
            raise self.damaged()
        self.index = np.frombuffer(index, INDEX).reshape(count, count, 2)

    def damaged(self) -> Failed:
        return Failed(f"{self.file.name} is damaged; remove it, and repeat the call")

    def read(self, place: tuple[int, int], last: int | None = None) -> bytes:
        """A chunk as it is stored, or so many of its last bytes."""
        offset, length = map(int, self.index[place])
        if offset + length > self.file.size:
            raise self.damaged()
        return self.file.read(offset + length - min(last or length, length), offset + length)


class ShardedArray(ChunkedArray):
    """A Zarr array of version 3. Its chunks are those of a `ChunkedArray`."""

    METADATA_FILE = "zarr.json"
    ATTRIBUTES_FILE = "attributes.json"
    GROUP_FILES = ("zarr.json",)

    def __init__(self, name: str, side: int, shard: int, store: str, wanted: Callable[[], Array]) -> None:
        """A shard has `shard` pixels a side. `wanted` tells which windows the array has, by rows and columns."""
        super().__init__(name, side)
        self.shard, self.count, self.wanted = shard, shard // side, wanted
        self.staged = ChunkedArray(f"{store}/{STAGED_FOLDER}", side)
        self.shards = ChunkedArray(f"{name}/c", shard)

    def shard_around(self, window: Window) -> Window:
        top, left = (at - at % self.shard for at in (window.top, window.left))
        return Window(top, left, self.shard, self.shard)

    def place(self, window: Window) -> tuple[int, int]:
        """Its row and its column within its shard."""
        return window.top % self.shard // self.side, window.left % self.shard // self.side

    def wanted_in(self, shard: Window) -> list[Window]:
        top, left = shard.top // self.side, shard.left // self.side
        places = np.argwhere(self.wanted()[top : top + self.count, left : left + self.count]) + (top, left)
        return [Window(row * self.side, column * self.side, self.side, self.side) for row, column in places.tolist()]

    def shards_with(self, flags: Array) -> Array:
        """Whether each shard has any of the windows that are flagged, by rows and columns."""
        for axis in 0, 1:
            flags = np.logical_or.reduceat(flags, range(0, flags.shape[axis], self.count), axis)
        return flags

    def open(self, window: Window) -> Shard | None:
        file = self.shards.folder.open(self.shards.key(window.top, window.left))
        return file and Shard(file, self.count)

    def has(self, window: Window) -> bool:
        return self.staged.has(window) or self.shards.has(window)

    def find(self, rows: int, columns: int) -> Array:
        # Windows move from the first listing to the second, so none is missed.
        is_staged = self.staged.find(rows, columns)
        return np.asarray(is_staged | (self.find_final(rows, columns) & self.wanted()))

    def final_key(self, window: Window) -> str:
        return self.shards.key(window.top, window.left)

    def find_final(self, rows: int, columns: int) -> Array:
        return self.by_windows(self.shards.find(-(-rows // self.count), -(-columns // self.count)))

    def by_windows(self, flags: Array) -> Array:
        """The flag of each window's shard."""
        rows, columns = self.wanted().shape
        return np.asarray(flags[np.ix_(np.arange(rows) // self.count, np.arange(columns) // self.count)])

    def put_chunk(self, window: Window, chunk: _native.Chunk) -> bytes | None:
        """If another run has packed its shard meanwhile, `pack` compares the two."""
        return self.staged.put_chunk(window, chunk)

    def read(self, window: Window, last: int | None, read_staged: Callable[[Window], bytes]) -> bytes:
        # It may be packed and removed between the first two looks.
        if (shard := self.open(window)) is None and (content := read_staged(window)):
            return content
        shard = shard or self.open(window)
        return shard.read(self.place(window), last) if shard else b""

    def stored(self, window: Window) -> bytes:
        return self.read(window, None, self.staged.stored)

    def tail(self, window: Window) -> bytes:
        return self.read(window, TAIL_BYTES, self.staged.tail)

    def file_of(self, window: Window) -> str:
        return (self.shards if self.shards.has(window) else self.staged).file_of(window)

    def unpacked(self) -> list[Window]:
        """The shards that have staged windows."""
        places = np.argwhere(self.shards_with(self.staged.find(*self.wanted().shape))) * self.shard
        return [Window(top, left, self.shard, self.shard) for top, left in places.tolist()]

    def pack(self, shard: Window, compare: Callable[[Window, Array], object]) -> None:
        """If the shard has been written already, `compare` is given each staged window whose bytes differ from it."""
        parts = self.wanted_in(shard)
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            staged = {part: it for part, it in zip(parts, pool.map(self.staged.stored, parts), strict=True) if it}
        key, chunks = self.shards.key(shard.top, shard.left), {self.place(part): it for part, it in staged.items()}
        if len(staged) < len(parts) or not self.shards.folder.put(key, encode_shard(chunks, self.count)):
            if (written := self.open(shard)) is None:
                raise Failed(f"another call has removed windows of {self.folder.name}; repeat this one")
            for part, content in staged.items():
                if content != written.read(self.place(part)):
                    compare(part, self.staged.decode(content, part))
        self.staged.remove(staged)

    def remove(self, windows: Iterable[Window]) -> None:
        by_shard: dict[Window, set[tuple[int, int]]] = {}
        for window in windows:
            by_shard.setdefault(self.shard_around(window), set()).add(self.place(window))
        with ThreadPoolExecutor(SHARDS_AT_ONCE) as pool:
            list(pool.map(self.remove_from, by_shard, by_shard.values()))

    def remove_from(self, shard: Window, places: set[tuple[int, int]]) -> None:
        parts, written = self.wanted_in(shard), self.open(shard)
        self.staged.remove(part for part in parts if written or self.place(part) in places)
        if written is None:
            return

        def stage(part: Window) -> None:
            self.staged.folder.put(self.staged.key(part.top, part.left), written.read(self.place(part)))

        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
            list(pool.map(stage, (part for part in parts if self.place(part) not in places)))
        self.shards.remove([shard])

    def metadata(self, shape: Sequence[int], kind: Any, attributes: dict[str, Any]) -> dict[str, Any]:
        layout = {
            "chunk_shape": [shape[0], self.side, self.side],
            "codecs": CODECS,
            "index_codecs": [LITTLE_ENDIAN, {"name": "crc32c"}],
            "index_location": "start",
        }
        codecs = [{"name": "sharding_indexed", "configuration": layout}]
        array = array_metadata(shape, [shape[0], self.shard, self.shard], kind, codecs, attributes)
        return {self.ATTRIBUTES_FILE: attributes, self.METADATA_FILE: array}

    def finish_group(
        self, group: _native.Folder, variable: str, metadata: dict[str, Any], coordinates: dict[str, Coordinate]
    ) -> None:
        arrays = {}
        for name, line in coordinates.items():
            chunk = put_coordinate(group, f"{name}/c", line.values)["chunks"]
            attributes = line.attributes | {"_ARRAY_DIMENSIONS": line.dimensions}
            arrays[name] = array_metadata(line.values.shape, chunk, line.values.dtype, CODECS, attributes)
            put_json(group, f"{name}/zarr.json", arrays[name])
        for name, content in metadata.items():
            put_json(self.folder, name, content)
        index = {"kind": "inline", "must_understand": False, "metadata": arrays | {variable: metadata["zarr.json"]}}
        put_json(group, "zarr.json", {"zarr_format": 3, "node_type": "group", "consolidated_metadata": index})


def array_metadata(
    shape: Sequence[int], chunk: Sequence[int], kind: Any, codecs: list[Any], attributes: dict[str, Any]
) -> dict[str, Any]:
    """The `attributes` name the dimensions, as they do in version 2."""
    return {
        "zarr_format": 3,
        "node_type": "array",
        "shape": list(shape),
        "data_type": np.dtype(kind).name,
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": list(chunk)}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        "fill_value": 0,
        "codecs": codecs,
        "dimension_names": list(attributes["_ARRAY_DIMENSIONS"]),
        "attributes": {key: value for key, value in attributes.items() if key != "_ARRAY_DIMENSIONS"},
    }

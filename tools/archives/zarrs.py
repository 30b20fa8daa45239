"""The layouts that are Zarrs."""

import functools
import json

import google_crc32c
import numpy as np
import zstandard

from archives import pieces
from archives.objects import Content, Family, Spliced
from archives.pieces import EPSG, NORTH, WEST
from archives.survey import Source, Stored
from watershed import ABSENT, CHUNK

DIMENSIONS = ["band", "y", "x"]
COORDINATE_CHUNK = 1 << 18
PLACE = {
    "crs": f"EPSG:{EPSG}",
    "_CRS": {"url": f"http://www.opengis.net/def/crs/EPSG/0/{EPSG}"},
    "GeoTransform": f"{WEST:.1f} 1.0 0.0 {NORTH:.1f} 0.0 -1.0",
    "transform": [1.0, 0.0, float(WEST), 0.0, -1.0, float(NORTH)],
}


def array_metadata(shape: list[int], chunks: list[int], dtype: str) -> dict[str, object]:
    codec = {"compressor": {"id": "zstd", "level": 3}, "filters": None, "order": "C", "dimension_separator": "/"}
    return {"zarr_format": 2, "shape": shape, "chunks": chunks, "dtype": dtype, "fill_value": None} | codec


def group(source: Source, name: str, chunks: dict[int, Content], dtype: str) -> Stored:
    """A group with coordinates and consolidated metadata."""
    shape, root = [source.bands(name), source.height, source.width], f"{name}.zarr/"
    documents = {
        ".zgroup": {"zarr_format": 2},
        f"{name}/.zarray": array_metadata(shape, [shape[0], CHUNK, CHUNK], dtype),
        f"{name}/.zattrs": {"_ARRAY_DIMENSIONS": DIMENSIONS, "proj:shape": shape[1:], "nodata": 0} | PLACE,
    }
    singles = {}
    for axis, line in (("y", NORTH - 0.5 - np.arange(source.height)), ("x", WEST + 0.5 + np.arange(source.width))):
        step = min(len(line), COORDINATE_CHUNK)
        documents[f"{axis}/.zarray"] = array_metadata([len(line)], [step], "<f8")
        documents[f"{axis}/.zattrs"] = {"_ARRAY_DIMENSIONS": [axis], "axis": axis.upper()}
        for index, values in enumerate(np.pad(line, (0, -len(line) % step)).reshape(-1, step)):
            singles[f"{root}{axis}/{index}"] = zstandard.compress(values.tobytes())
    documents[".zmetadata"] = {"zarr_consolidated_format": 1, "metadata": dict(documents)}
    singles |= {root + key: json.dumps(document).encode() for key, document in documents.items()}
    return Stored(root[:-1], source.total(chunks), singles, [source.family(root + name + "/0/{}/{}", chunks)])


def predict(source: Source, name: str) -> Stored:
    return group(source, name, source.chunks(name), "|u1")


def zarr16(source: Source, name: str) -> Stored:
    if name == "image":
        return predict(source, name)
    chunks = pieces.encode(source, name, lambda planes: zstandard.compress(pieces.widened(planes).tobytes()))
    del chunks[ABSENT]
    return group(source, name, chunks, "<u2")


def shards(source: Source, name: str) -> Stored:
    side, chunks, bands = source.file_blocks or 16, source.chunks(name), source.bands(name)
    squares, lengths = pieces.groups(pieces.grid(source), side), pieces.lengths(chunks)
    present = (squares != ABSENT).any((2, 3))

    @functools.lru_cache(4096)
    def shard(row: int, column: int) -> Content:
        numbers = squares[row, column].ravel()
        sizes = lengths[numbers]
        index = np.stack([np.cumsum(sizes) - sizes, sizes], 1).astype("<i8")
        index[numbers == ABSENT] = -1
        body = Spliced(sizes.tolist(), lambda place: chunks.get(numbers[place], b""))
        return Spliced.of(body, index.tobytes() + google_crc32c.value(index.tobytes()).to_bytes(4, "little"))

    little = {"name": "bytes", "configuration": {"endian": "little"}}
    sharding = {
        "chunk_shape": [bands, CHUNK, CHUNK],
        "codecs": [little, {"name": "zstd", "configuration": {"level": 3, "checksum": False}}],
        "index_codecs": [little, {"name": "crc32c"}],
        "index_location": "end",
    }
    metadata = {
        "zarr_format": 3,
        "node_type": "array",
        "shape": [bands, source.height, source.width],
        "data_type": "uint8",
        "fill_value": 0,
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [bands, side * CHUNK, side * CHUNK]}},
        "chunk_key_encoding": {"name": "default"},
        "codecs": [{"name": "sharding_indexed", "configuration": sharding}],
        "dimension_names": DIMENSIONS,
        "attributes": {"nodata": 0} | PLACE,
    }
    return Stored(
        f"{name}.zarr",
        source.total(chunks) + int(present.sum()) * (16 * side * side + 4),
        {f"{name}.zarr/zarr.json": json.dumps(metadata).encode()},
        [Family(name + ".zarr/c/0/{}/{}", [row.tobytes() for row in present], shard)],
    )


LAYOUTS = {"predict": predict, "zarr16": zarr16, "shards": shards}

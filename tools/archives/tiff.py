"""A GeoTIFF of any size. Even its tables of blocks are made a run at a time, since a country's take 600 MB."""

import functools
import struct
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from archives.objects import Content, Spliced
from archives.pieces import EPSG, NORTH, WEST
from watershed import CHUNK

TYPES = {"B": 2, "H": 3, "I": 4, "d": 12, "Q": 16}  # TIFF's, by the letters of `struct`. Bytes are text.
LEADER, FRAME = 4, 8  # A COG has each block's length before it, and repeats its last four bytes.
COG_RULES = (
    b"LAYOUT=IFDS_BEFORE_DATA\nBLOCK_ORDER=ROW_MAJOR\nBLOCK_LEADER=SIZE_AS_UINT4\n"
    b"BLOCK_TRAILER=LAST_4_BYTES_REPEATED\nKNOWN_INCOMPATIBLE_EDITION=NO\n "
)
COG_PREAMBLE = b"GDAL_STRUCTURAL_METADATA_SIZE=%06d bytes\n%s\0" % (len(COG_RULES), COG_RULES)


class Codec(IntEnum):
    NONE, LZW, DEFLATE, ZSTD = 1, 5, 8, 50000


@dataclass(frozen=True)
class Image:
    """A file's pixels, which are interleaved, and their place in the frame."""

    rows: range
    columns: range
    bands: int
    codec: Codec
    bits: int = 8
    strip_rows: int | None = None
    """Without it, the file is a COG without overviews."""


@dataclass(frozen=True)
class Blocks:
    """A file's tiles or strips, in runs such as a row of tiles. The lengths include a COG's frames."""

    counts: list[int]
    totals: list[int]
    lengths: Callable[[int], np.ndarray]
    data: Content


def framed(block: bytes) -> bytes:
    return len(block).to_bytes(LEADER, "little") + block + block[-4:]


def tiles(
    across: int, totals: list[int], lengths: Callable[[int], np.ndarray], block: Callable[[int, int], Content]
) -> Blocks:
    """`totals` has the bytes of each row of tiles, and `lengths` gives those of one row's tiles."""

    @functools.lru_cache(4)
    def tile_row(row: int) -> Content:
        return Spliced(lengths(row).tolist(), functools.partial(block, row))

    return Blocks([across] * len(totals), totals, lengths, Spliced(totals, tile_row))


@functools.cache
def packed(kind: str, *values: float) -> tuple[str, bytes]:
    return kind, struct.pack(f"<{len(values)}{kind}", *values)


def describe(image: Image) -> dict[int, tuple[str, Content]]:
    """Every tag but the tables of blocks, with its type."""
    tags = {
        256: packed("I", len(image.columns)),
        257: packed("I", len(image.rows)),
        258: packed("H", *[image.bits] * image.bands),
        259: packed("H", image.codec),
        262: packed("H", 1),
        277: packed("H", image.bands),
        284: packed("H", 1),
        339: packed("H", *[1] * image.bands),
        33550: packed("d", 1, 1, 0),
        33922: ("d", struct.pack("<6d", 0, 0, 0, WEST + image.columns.start, NORTH - image.rows.start, 0)),
        34735: packed("H", 1, 1, 0, 3, 1024, 0, 1, 1, 1025, 0, 1, 1, 3072, 0, 1, EPSG),
        42113: ("B", b"0\0"),
    }
    if image.bands > 1:
        tags[338] = packed("H", *[0] * (image.bands - 1))
    if image.strip_rows:
        return tags | {278: packed("I", image.strip_rows)}
    return tags | {322: packed("H", CHUNK), 323: packed("H", CHUNK)}


def geotiff(image: Image, blocks: Blocks) -> Content:
    """The directory, the values that do not fit in it, the tables, and the blocks. From about 4 GB it is a BigTIFF."""
    is_big = len(blocks.data) + 8 * sum(blocks.counts) > 4_200_000_000
    word, size = ("Q", 8) if is_big else ("I", 4)
    leader, frame, preamble = (0, 0, b"") if image.strip_rows else (LEADER, FRAME, COG_PREAMBLE)
    starts = np.cumsum([0, *blocks.totals])

    def offsets(run: int) -> bytes:
        lengths = blocks.lengths(run)
        return (first_block + leader + starts[run] + np.cumsum(lengths) - lengths).astype(f"<u{size}").tobytes()

    def byte_counts(run: int) -> bytes:
        return (blocks.lengths(run) - frame).astype("<u4").tobytes()

    tables = [
        (word, Spliced([size * count for count in blocks.counts], offsets)),
        ("I", Spliced([4 * count for count in blocks.counts], byte_counts)),
    ]
    tags = describe(image) | dict(zip((273, 279) if image.strip_rows else (324, 325), tables))
    directory = 2 * size + len(preamble)
    head = struct.pack("<2s3HQ", b"II", 43, 8, 0, directory) if is_big else struct.pack("<2sHI", b"II", 42, directory)
    head += preamble + struct.pack("<Q" if is_big else "<H", len(tags))

    outside, first_block = {}, len(head) + len(tags) * (4 + 2 * size) + size
    for tag, (_, values) in sorted(tags.items(), key=lambda item: isinstance(item[1][1], Spliced)):
        if len(values) > size:
            outside[tag] = first_block
            first_block += len(values)
    for tag, (kind, values) in sorted(tags.items()):
        head += struct.pack(f"<HH{word}", tag, TYPES[kind], len(values) // struct.calcsize(kind))
        head += outside[tag].to_bytes(size, "little") if tag in outside else values[:].ljust(size, b"\0")
    return Spliced.of(head + bytes(size), *(tags[tag][1] for tag in outside), blocks.data)

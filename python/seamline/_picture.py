"""A map of classes as a PNG, with nothing but NumPy."""
from __future__ import annotations

import struct
import zlib
from collections.abc import Sequence

import numpy as np

from ._chunks import Array

SIDE_MAX = 768
"""A larger map is shown by one row and column in so many that it fits."""


def step_for(height: int, width: int) -> int:
    return -(-max(height, width) // SIDE_MAX)


def png(classes: Array, colours: Sequence[bytes]) -> bytes:
    """`classes` is (y, x). A number that has no colour is transparent."""
    palette = np.zeros((256, 4), np.uint8)
    for index, colour in enumerate(colours):
        palette[index] = (*colour, 255)
    height, width = classes.shape
    # Each row begins with a 0, for "no filter". The header says 8 bits a pixel, from a palette.
    rows = np.pad(classes.astype(np.uint8), [(0, 0), (1, 0)])
    chunks = {
        b"IHDR": struct.pack(">IIBBBBB", width, height, 8, 3, 0, 0, 0),
        b"PLTE": palette[:, :3].tobytes(),
        b"tRNS": palette[:, 3].tobytes(),
        b"IDAT": zlib.compress(rows.tobytes()),
        b"IEND": b"",
    }
    framed = [struct.pack(">I", len(body)) + name + body + struct.pack(">I", zlib.crc32(name + body)) for name, body in chunks.items()]
    return b"\x89PNG\r\n\x1a\n" + b"".join(framed)

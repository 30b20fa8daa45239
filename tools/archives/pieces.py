"""The pool's pieces in other encodings. Each is encoded once, so the size of an archive adds nothing to that work."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import numpy as np
import zstandard

from archives.survey import Source
from watershed import ABSENT, CHUNK

EPSG, WEST, NORTH = 5070, -2_300_000, 3_200_000  # The United States, in pixels of 1 m.
Encoded = TypeVar("Encoded")


def encode(source: Source, name: str, encoder: Callable[[np.ndarray], Encoded]) -> dict[int, Encoded]:
    """What `encoder` makes of the planes of each piece in use, and of a chunk without data."""
    chunks, shape = source.chunks(name), (source.bands(name), CHUNK, CHUNK)

    def encoded(piece: int) -> Encoded:
        if piece == ABSENT:
            return encoder(np.zeros(shape, np.uint8))
        return encoder(np.frombuffer(zstandard.decompress(chunks[piece]), np.uint8).reshape(shape))

    pieces = [*source.used, ABSENT]
    with ThreadPoolExecutor(min(16, len(os.sched_getaffinity(0)))) as pool:
        return dict(zip(pieces, pool.map(encoded, pieces)))


def interleaved(planes: np.ndarray) -> np.ndarray:
    """As (y, x, band). A row at a time stays in the processor's cache."""
    return np.stack([np.ascontiguousarray(np.ascontiguousarray(planes[:, y]).T) for y in range(CHUNK)])


def widened(planes: np.ndarray) -> np.ndarray:
    """Probabilities from 1 to 10,000, and still 0 in a pixel without data."""
    table = np.rint(np.arange(256) * 10_000 / 255).clip(1).astype("<u2")
    return table[planes] * planes.any(0)


def lengths(blocks: dict[int, bytes | memoryview]) -> np.ndarray:
    """A table by the piece's number."""
    return np.array([len(blocks.get(piece, b"")) for piece in range(256)])


def grid(source: Source) -> np.ndarray:
    return np.frombuffer(b"".join(source.pieces), np.uint8).reshape(len(source.pieces), -1)


def groups(pieces: np.ndarray, side: int) -> np.ndarray:
    """The grid in squares, as (row of squares, column of squares, row, column)."""
    padded = np.pad(pieces, [(0, -length % side) for length in pieces.shape], constant_values=ABSENT)
    return padded.reshape(-1, side, padded.shape[1] // side, side).swapaxes(1, 2)

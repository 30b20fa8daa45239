"""Blocks of Deflate that straddle four pieces, without compressing anything while they are served.

There are too many such blocks to prepare, and a file's header must know their lengths. So each row of each piece is cut in
two and compressed by itself, with a flush that ends on a byte. Any sequence of such segments is a valid stream.
"""

import functools
import zlib

import numpy as np

from archives import pieces, tiff
from archives.survey import Source
from watershed import ABSENT, CHUNK

MARGIN = 200
CUT = CHUNK - MARGIN
HEADER, LAST_BLOCK, ADLER_MODULUS = b"\x78\x9c", b"\x03\x00", 65521
OVERHEAD = len(HEADER) + len(LAST_BLOCK) + 4 + tiff.FRAME


def segments(planes: np.ndarray) -> tuple[list[list[bytes]], list[list[int]]]:
    """The segments and the checksums of their pixels, both by side and row."""
    compressor, pixels = zlib.compressobj(6, wbits=-15), pieces.interleaved(planes)
    sides = pixels[:, :CUT], pixels[:, CUT:]
    return (
        [[compressor.compress(row) + compressor.flush(zlib.Z_FULL_FLUSH) for row in side] for side in sides],
        [[zlib.adler32(row) for row in side] for side in sides],
    )


class Straddling:
    """Blocks that begin in any row, and in the first column of a piece or at its cut."""

    def __init__(self, source: Source, name: str) -> None:
        self.grid = np.pad(pieces.grid(source), (0, 1), constant_values=ABSENT)
        self.widths = source.bands(name) * np.array([CUT, MARGIN])
        self.segments = np.empty((256, 2, CHUNK), object)
        self.checksums = np.zeros((256, 2, CHUNK), np.int64)
        self.above = np.zeros((256, 2, CHUNK + 1), np.int64)  # The bytes of the segments above a row.
        for piece, (sides, checksums) in pieces.encode(source, name, segments).items():
            self.segments[piece], self.checksums[piece] = np.array(sides, object), checksums
            self.above[piece, :, 1:] = np.cumsum([list(map(len, side)) for side in sides], 1)
        self.block = functools.lru_cache(256)(self.assemble)

    def assemble(self, top: int, left: int) -> bytes:
        rows, within = np.divmod(top + np.arange(CHUNK)[:, None], CHUNK)
        columns, sides = np.divmod(2 * (left // CHUNK) + bool(left % CHUNK) + np.arange(2), 2)
        chosen = self.grid[rows, columns], sides, within
        # Adler-32 is 1 plus the sum of the bytes, and the sum of that after each byte.
        weighted, sums = np.divmod(self.checksums[chosen].ravel(), 1 << 16)
        widths = np.tile(self.widths[sides], CHUNK)
        later = widths.sum() - np.cumsum(widths)
        low, high = 1 + (sums - 1).sum(), (weighted + (sums - 1) * later).sum()
        checksum = int(high % ADLER_MODULUS << 16 | low % ADLER_MODULUS).to_bytes(4, "big")
        return tiff.framed(b"".join([HEADER, *self.segments[chosen].ravel().tolist(), LAST_BLOCK, checksum]))

    def blocks(self, rows: range, columns: range) -> tiff.Blocks:
        tops, lefts = rows[::CHUNK], columns[::CHUNK]
        assert columns.start % CHUNK in (0, CUT), "a block begins between two cuts"
        upper, shift = np.array(tops)[:, None, None] // CHUNK, rows.start % CHUNK
        halves = 2 * (np.array(lefts)[:, None] // CHUNK) + bool(columns.start % CHUNK) + np.arange(2)
        across, sides = np.divmod(halves, 2)
        first, second = self.grid[upper, across], self.grid[upper + 1, across]
        parts = self.above[first, sides, CHUNK] - self.above[first, sides, shift] + self.above[second, sides, shift]
        lengths = parts.sum(2) + OVERHEAD
        return tiff.tiles(
            len(lefts),
            lengths.sum(1).tolist(),
            lengths.__getitem__,
            lambda row, column: self.block(tops[row], lefts[column]),
        )

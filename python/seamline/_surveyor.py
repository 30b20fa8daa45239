"""Tells the engine how large the pixels of each piece are, on a grid where they differ."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from ._chunks import Window
from ._ground import Ground, spread

# One lattice serves a square of so many pieces each way, if every other knot of it gives the rest to within this share.
SPANS = (16, 4, 1)
TOLERANCE = 2e-6
LATTICES_KEPT = 256

Rectangle = tuple[int, int, int, int]
# Its window, its rows and columns of knots, and their square metres as float64.
Lattice = tuple[Rectangle, tuple[int, ...], bytes]


class Surveyor:
    """The engine's threads call it. It works on one `thread` of its own, since pyproj sets itself up anew on each."""

    def __init__(self, ground: Ground, piece_side: int, thread: ThreadPoolExecutor) -> None:
        self.ground, self.piece_side, self.thread = ground, piece_side, thread
        self.lattice_of = functools.lru_cache(LATTICES_KEPT)(lambda part: thread.submit(self.smooth_lattice, part))

    def lattice(self, top: int, left: int) -> Lattice | None:
        """One that covers the piece which begins at this pixel, if the ground is smooth enough there."""
        for side in (span * self.piece_side for span in SPANS):
            row, column = top - top % side, left - left % side
            part = Window(row, column, min(side, self.ground.height - row), min(side, self.ground.width - column))
            if found := self.lattice_of(part).result():
                return found
        return None

    def smooth_lattice(self, part: Window) -> Lattice | None:
        known = self.ground.lattice_areas(part)
        is_smooth = (abs(spread(known[::2, ::2], known.shape) - known) < TOLERANCE * known).all()
        return ((part.top, part.left, part.height, part.width), known.shape, known.tobytes()) if is_smooth else None

    def areas(self, piece: Rectangle, is_wanted: bytes) -> bytes:
        """The square metres of each wanted pixel, as float64."""
        flags = np.frombuffer(is_wanted, bool).reshape(piece[2:])
        return self.thread.submit(self.ground.areas, Window(*piece), flags).result().tobytes()


@contextlib.contextmanager
def pixel_areas(ground: Ground, piece_side: int) -> Iterator[float | Surveyor | None]:
    """What the engine needs for hectares: every pixel's square metres, or a surveyor. Without a CRS there are none."""
    if not ground.crs or ground.pixel_area is not None:
        yield ground.pixel_area if ground.crs else None
        return
    with ThreadPoolExecutor(1) as thread:
        yield Surveyor(ground, piece_side, thread)

"""Draws only those blocks of a raster of shapes again in which any shape has changed."""

from __future__ import annotations

import glob
import hashlib
import shutil
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from ._chunks import Array, Window
from ._ground import library
from ._shapes import transformed

# Shapes that together reach into more blocks are not worth indexing.
PAIRS_MAX = 1 << 22
# The blocks that are drawn again are held in memory together.
REDRAWN_MAX = 1024


@dataclass(frozen=True)
class Blocks:
    """The square blocks of a grid that some shapes may touch. Blocks are numbered row by row."""

    side: int
    whole: Window
    numbers: Array
    """That of each pair of a block and a shape, in rising order."""
    shapes: Array
    """The index of each pair's shape. They rise within a block."""
    digests: Array
    """For each block with any shape, its number and a digest of its shapes, their codes and their order."""

    @staticmethod
    def of(shapes: Array, codes: Array, transform: Any, whole: Window, side: int) -> Blocks | None:
        shapely, columns = library("shapely"), -(-whole.width // side)
        bounds = np.nan_to_num(shapely.bounds(transformed(shapes, ~transform))) + (-1, -1, 1, 1)
        left, top, right, bottom = (np.clip(bounds, 0, [whole.width - 1, whole.height - 1] * 2) // side).astype(int).T
        widths = right - left + 1
        counts = widths * (bottom - top + 1)
        if counts.sum() > PAIRS_MAX:
            return None
        owners, places = np.repeat(np.arange(len(shapes)), counts), ranks_in_runs(counts)
        numbers = (top[owners] + places // widths[owners]) * columns + left[owners] + places % widths[owners]
        order = np.argsort(numbers, kind="stable")
        numbers, owners = numbers[order], owners[order]

        drawn = zip(shapely.to_wkb(shapes), codes.tolist(), strict=True)
        own = np.frombuffer(b"".join(short_hash(b"%d %s" % (code, wkb)) for wkb, code in drawn), np.int64)[owners]
        distinct, starts = np.unique(numbers, return_index=True)
        digests = b"".join(short_hash(run.tobytes()) for run in np.split(own, starts)[1:])
        return Blocks(side, whole, numbers, owners, np.column_stack([distinct, np.frombuffer(digests, np.int64)]))

    def changed_since(self, file: Path) -> Array:
        """The numbers of those whose shapes differ from the ones that were saved."""
        pairs, counts = np.unique(np.concatenate([np.load(file), self.digests]), axis=0, return_counts=True)
        return np.unique(pairs[counts == 1, 0])

    def shapes_in(self, numbers: Array) -> Array:
        return np.unique(self.shapes[np.isin(self.numbers, numbers)])

    def touched_by(self, shapes: Array) -> Array:
        return np.unique(self.numbers[np.isin(self.shapes, shapes)])

    def window(self, number: int) -> Window:
        top, left = (self.side * it for it in divmod(number, -(-self.whole.width // self.side)))
        return Window(top, left, min(self.side, self.whole.height - top), min(self.side, self.whole.width - left))


@dataclass(frozen=True)
class History:
    """The rasters that were drawn from one vector file on the same terms. Each has a folder, with its blocks' digests."""

    raster: Path
    """The next one. The earlier ones have its name, in other folders."""
    folders: str
    """How the paths of those begin."""
    terms: str
    """A digest of all but the shapes that decides the pixels."""

    def start_from_earlier(self, blocks: Blocks, kind: np.dtype[Any], draft: Path) -> Array | None:
        """Copies the last raster to the draft and gives the blocks that differ, if those are few. It notes the digests."""
        name = f"blocks-{self.terms}-{kind.name}.npy"
        np.save(self.raster.with_name(name), blocks.digests)
        try:
            earlier = [Path(it) for it in glob.glob(f"{glob.escape(self.folders)}*/{name}")]
            last = max(earlier, key=lambda digests: digests.parent.stat().st_mtime)
            changed = blocks.changed_since(last)
            if len(changed) > min(REDRAWN_MAX, len(blocks.digests) // 2):
                return None
            if (sidecar := last.with_name(f"{self.raster.name}.aux.xml")).exists():
                shutil.copyfile(sidecar, f"{draft}.aux.xml")
            shutil.copyfile(last.with_name(self.raster.name), draft)
        except (OSError, ValueError, EOFError):
            # There is none, or it is another user's, or has just been removed.
            draft.unlink(missing_ok=True)
            return None
        return changed


def redrawn(
    blocks: Blocks, changed: Array, canvas_of: Callable[[Array], Any], blank: Any
) -> tuple[list[tuple[Window, Array]], Array]:
    """The codes of some blocks, and the shapes in them that are hidden altogether."""

    def paint(numbers: Array) -> tuple[list[tuple[Window, Array]], Array]:
        near, parts = blocks.shapes_in(numbers), [blocks.window(number) for number in numbers.tolist()]
        canvas = canvas_of(near)
        painted = {(part.top, part.left): values for part, values in canvas.paint(parts)}
        filled = [(it, painted.get((it.top, it.left), np.broadcast_to(blank, (it.height, it.width)))) for it in parts]
        return filled, near[canvas.is_hidden]

    parts, hidden = paint(changed)
    # A shape that is hidden here may show in another block.
    return parts, np.intersect1d(hidden, paint(blocks.touched_by(hidden))[1]) if len(hidden) else hidden


def short_hash(content: bytes) -> bytes:
    return hashlib.blake2b(content, digest_size=8).digest()


def ranks_in_runs(lengths: Array) -> Array:
    """0, 1, 2 and so on, from the start of each run."""
    return np.asarray(np.arange(lengths.sum()) - np.repeat(np.cumsum(lengths) - lengths, lengths))

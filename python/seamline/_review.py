"""Where a night's map differs from the last one, and which of its places most deserve a look."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from . import _native
from ._changes import Earlier
from ._chunks import Array, Window, windows
from ._errors import BadInput
from ._maps import WINDOW_SIDE, Map

# A place is a square of this side, which fills about a screen.
SIDE = 256


@dataclass
class Review:
    """Sums for each place of a map, as `[row][column]`."""

    source: Map
    doubt: Array
    """The sum of 1 less the confidence, which is about the number of wrong labels to expect."""
    changed: Array | None
    """Its pixels that have another class than in the earlier map, if that could be compared."""
    compared: int = 0
    """The labels on all the ground that the earlier map reaches."""
    beyond: int = 0
    """The earlier labels that are gone since the map no longer reaches their ground."""
    obstacle: str | None = None
    """Why an earlier map could not be compared."""

    @staticmethod
    def of(labels: Path, confidence: str | Path, earlier: Path | None) -> Review:
        """Reads each of the three once, a window at a time."""
        source, sureness = Map(labels), _native.Reader(str(confidence))
        height, width = source.ground.height, source.ground.width
        doubt, changed = (np.zeros((-(-height // SIDE), -(-width // SIDE)), kind) for kind in "fi")
        review, before = Review(source, doubt, None), None
        try:
            before = Earlier(earlier, source) if earlier else None
        except BadInput as why:
            review.obstacle = str(why)
        for part in windows(height, width, WINDOW_SIDE, WINDOW_SIDE):
            values, flags = sureness.read(part.top, part.left, part.height, part.width, True)
            doubts = np.where(np.frombuffer(flags, bool), 1 - np.frombuffer(values, np.float32), 0)
            add(doubt, part, doubts.reshape(part.height, part.width))
            if before:
                is_changed, compared = before.compare(part, source.read(part, once=True))
                add(changed, part, is_changed)
                review.compared += compared
        if before:
            review.changed, review.beyond = changed, before.pixels_beyond()
        return review

    def changes(self, count: int) -> dict[str, Any] | None:
        """How many labels have changed, and so many of the places that have most of them."""
        if self.changed is None:
            return None
        pixels = int(self.changed.sum(dtype=np.int64)) + self.beyond
        share = pixels / max(self.compared + self.beyond, pixels, 1)
        return {"pixels": pixels, "share": share, "places": self.places(self.changed, count)}

    def doubts(self, count: int) -> list[dict[str, Any]]:
        """So many of the places with the most labels that are in doubt, or have changed."""
        return self.places(self.doubt if self.changed is None else self.doubt + self.changed, count)

    def places(self, merit: Array, count: int) -> list[dict[str, Any]]:
        best = np.argsort(-merit, axis=None, kind="stable")[:count]
        return [self.place(*divmod(int(at), merit.shape[1])) for at in best if merit.flat[at] > 0]

    def place(self, row: int, column: int) -> dict[str, Any]:
        ground, top, left = self.source.ground, row * SIDE, column * SIDE
        bottom, right = min(top + SIDE, ground.height), min(left + SIDE, ground.width)
        corners = (left, top), (left, bottom), (right, bottom), (right, top), (left, top)
        return {
            "row": top,
            "column": left,
            "doubtful_pixels": round(float(self.doubt[row, column])),
            "changed_pixels": None if self.changed is None else int(self.changed[row, column]),
            "outline": [list(ground.transform @ corner) for corner in corners],
        }

    def layer(self, places: list[dict[str, Any]]) -> dict[str, Any]:
        """Some places as GeoJSON, in the map's own coordinates."""
        features = [
            {
                "type": "Feature",
                "geometry": {"type": "Polygon", "coordinates": [place["outline"]]},
                "properties": {"rank": rank} | {key: value for key, value in place.items() if key != "outline"},
            }
            for rank, place in enumerate(places, 1)
        ]
        crs = self.source.ground.crs
        named = {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}
        return {"type": "FeatureCollection", **named, "features": features}


def add(sums: Array, part: Window, values: Array) -> None:
    """Adds the values of a window, which begins at the corner of a place, to the sums of its places."""
    rows = np.add.reduceat(values, range(0, part.height, SIDE), axis=0, dtype=sums.dtype)
    own = np.add.reduceat(rows, range(0, part.width, SIDE), axis=1)
    sums[part.top // SIDE :, part.left // SIDE :][: own.shape[0], : own.shape[1]] += own

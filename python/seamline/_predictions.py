"""The store that `predict` writes, and the rule by which a later run may rely on its windows.

A chunk is written once. A run that makes a window whose chunk exists compares the two, and it makes every window unless
the store *vouches* for its network. So a run that ends has a store of its own network's output, whoever else wrote to it.
"""

from __future__ import annotations

import heapq
import itertools
import json
import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from . import _native
from ._chunks import Array, ChunkedArray, Coordinate, Window, finish_group, put_json
from ._errors import BadInput

Georeference = tuple[str | None, Sequence[float] | None]

# The array within the group.
VARIABLE = "probabilities"
# The plan of the run that began the store. It is written before the first chunk.
PLAN_FILE = "predict.json"
# Written before the first chunk of any network that is not known to be the plan's.
CHANGED_FILE = "changed"
# Says that two networks have written to the store at the same time.
MIXED_FILE = "mixed"
# Two processors may round a probability's byte differently, but by no more than this.
ROUNDING = 2
# The window on which a known network is checked is picked from among so many that are not blank.
PROBE_CANDIDATES = 16
# Chunks are looked for on so many threads, and in batches of this size.
LOOKUP_THREADS, LOOKUP_BATCH = 16, 1024

START_AFRESH = "remove it, or name another output"


@dataclass(frozen=True)
class Plan:
    """What every chunk of one store must have been made with."""

    image_shape: list[int]
    image_version: str
    """A file's version, or the digest of an array."""
    network_version: str | None
    """The digest of an ONNX file."""
    version: str | None
    """The caller's name for the network."""
    scores: str
    window: int
    halo: int

    def has_network_of(self, saved: dict[str, Any]) -> bool:
        names = {"version": self.version, "network_version": self.network_version}
        is_named = any(name is not None and saved.get(key) == name for key, name in names.items())
        return is_named and is_of_a_group(saved) and saved["scores"] == self.scores


def is_of_a_group(saved: dict[str, Any]) -> bool:
    """Before 0.4.0 a store was a bare array. Its plan may not describe all its chunks, and names the image otherwise."""
    return "variable" in saved


class Predictions:
    """One run's view of a store. Its windows are numbered row by row."""

    def __init__(self, name: str, plan: Plan) -> None:
        self.folder, self.plan = _native.Folder(name), plan
        self.name = self.folder.name.rstrip("/")
        self.columns = math.ceil(plan.image_shape[2] / plan.window)
        self.count = math.ceil(plan.image_shape[1] / plan.window) * self.columns
        # Looked for first, since another run may begin and finish meanwhile.
        is_taken = any(map(self.folder.has, (".zarray", ".zgroup", "zarr.json")))
        self.saved = self._read_plan()
        if is_taken and not self.saved:
            raise BadInput(f"{self.name} holds something else already; {START_AFRESH}")
        self.is_group = not self.saved or is_of_a_group(self.saved)
        self.array = ChunkedArray(f"{self.name}/{VARIABLE}" if self.is_group else self.name, plan.window)
        self._check_is_unmixed()

    def _check_is_unmixed(self) -> None:
        if self.folder.has(MIXED_FILE) and not self.is_finished():
            raise BadInput(f"{self.name} was written by two networks at once; {START_AFRESH}")

    def _read_plan(self) -> dict[str, Any]:
        """Refuses any other plan than this run's."""
        try:
            saved = dict(json.loads(self.folder.get(PLAN_FILE) or "{}"))
        except (json.JSONDecodeError, UnicodeError, TypeError):
            raise BadInput(f"{self.name} has a damaged {PLAN_FILE}; {START_AFRESH}") from None
        # What is not compared here shows in the windows.
        unchecked = {"scores"} if is_of_a_group(saved) else {"scores", "image_version"}
        for key, value in asdict(self.plan).items():
            before = None if key in unchecked else saved.get(key)
            if before != value and None not in (before, value):
                raise BadInput(f"{self.name} was begun with {key} {before}, and not {value}; {START_AFRESH}")
        return saved

    def window(self, number: int) -> Window:
        side, (_, height, width) = self.plan.window, self.plan.image_shape
        top, left = (side * index for index in divmod(int(number), self.columns))
        return Window(top, left, min(side, height - top), min(side, width - left))

    def find_stored(self) -> Array:
        """Whether each window has its chunk."""
        is_stored = np.zeros(self.count, bool)
        with ThreadPoolExecutor(LOOKUP_THREADS) as lookups:
            for start in range(0, self.count if self.saved else 0, LOOKUP_BATCH):
                batch = slice(start, start + LOOKUP_BATCH)
                is_stored[batch] = list(lookups.map(self.array.has, map(self.window, range(self.count)[batch])))
        return is_stored

    def vouches(self) -> bool:
        """Whether all chunks that have been found so far are known to be of this run's network."""
        return self.plan.has_network_of(self.saved) and not self.folder.has(CHANGED_FILE)

    def most_telling(self, stored: Array) -> int:
        """Which of these windows to check a network on. Networks agree on a blank, so it is one that compresses badly."""

        def values(number: int) -> Array:
            return self.array.get_bytes(self.window(number))

        varied = (number for number in np.random.default_rng(0).permutation(stored) if is_varied(values(number)))
        candidates = list(itertools.islice(varied, PROBE_CANDIDATES))
        # A window without data is 0 whatever the network, and any other says more.
        candidates = candidates or heapq.nlargest(1, stored, key=lambda number: bool(values(number).any()))
        return int(max(candidates, key=lambda number: self.array.stored_bytes(self.window(number))))

    def begin(self, classes: int) -> int:
        """Saves the plan, unless there is one. Returns the number of classes that the store has."""
        if not self.saved:
            put_json(self.folder, PLAN_FILE, asdict(self.plan) | {"classes": classes, "variable": VARIABLE})
            self.saved = self._read_plan()
        return int(self.saved["classes"])

    def put(self, part: Window, probabilities: Array, is_check: bool) -> None:
        """Stores a window, or compares it with the stored one. A run's checks come before its other windows."""
        if not self.array.has(part):
            if not self.plan.has_network_of(self.saved) and not self.folder.has(CHANGED_FILE):
                self.folder.put(CHANGED_FILE, b"")
            if self.array.put(part.top, part.left, probabilities):
                return
        stored = self.array.get_bytes(part)
        if (np.maximum(stored, probabilities) - np.minimum(stored, probabilities)).max() > ROUNDING:
            if not is_check:
                self.folder.put(MIXED_FILE, b"")
            raise BadInput(
                f"{self.name} was begun with another network or image, which gave other values on {part}; {START_AFRESH}"
            )

    def is_finished(self) -> bool:
        return self.array.folder.has(".zarray")

    def finish(self, georeference: Georeference, has_holes: bool) -> None:
        """A hole is 0 in every class. That is no fill value, or xarray would mask each class that is merely unlikely."""
        self._check_is_unmixed()
        saved = self._read_plan()
        shape = (saved["classes"], *self.plan.image_shape[1:])
        attributes = (
            {"_ARRAY_DIMENSIONS": ["band", "y", "x"], "proj:shape": shape[1:]}
            | placing(georeference)
            | ({"nodata": 0} if has_holes else {})
        )
        if self.is_group:
            # With a plan of its own, the array is still a store if it is moved out of the group.
            put_json(self.array.folder, PLAN_FILE, {key: it for key, it in saved.items() if key != "variable"})
            files = self.array.metadata(shape, np.uint8, attributes)
            finish_group(self.folder, VARIABLE, files, centres(georeference, *shape[1:]), {})
            return
        self.array.finish(shape, np.uint8, attributes)
        crs, transform = _native.Reader(self.name).georeference
        # An earlier release may have spelt the same image's CRS otherwise.
        has_other_crs = crs != georeference[0] and saved["image_version"] != self.plan.image_version
        if has_other_crs or transform != georeference[1]:
            raise BadInput(f"{self.name} was made of an image that lies elsewhere; {START_AFRESH}")


def placing(georeference: Georeference) -> dict[str, Any]:
    """The attributes that say where an array lies. With CF's grid mapping, rioxarray could not open the group."""
    (crs, transform), attributes = georeference, dict[str, Any]()
    if crs:
        code = crs.removeprefix("EPSG:")
        for_gdal = {"wkt": crs} if code == crs else {"url": f"http://www.opengis.net/def/crs/EPSG/0/{code}"}
        attributes |= {"crs": crs, "_CRS": for_gdal}
    if transform:
        attributes["GeoTransform"] = " ".join(map(repr, transform))
        attributes["transform"] = [transform[index] for index in (1, 2, 0, 4, 5, 3)]
    return attributes


def centres(georeference: Georeference, rows: int, columns: int) -> dict[str, Coordinate]:
    """GDAL and xarray place an array by these. One that is rotated has none."""
    match georeference[1]:
        case (x, across, 0, y, 0, down):
            lines = {"y": y + (np.arange(rows) + 0.5) * down, "x": x + (np.arange(columns) + 0.5) * across}
            return {axis: Coordinate([axis], line, {"axis": axis.upper()}) for axis, line in lines.items()}
    return {}


def is_varied(probabilities: Array) -> bool:
    """Whether the pixels that have data differ from each other."""
    with_data = probabilities[:, probabilities.any(axis=0)]
    return bool((with_data != with_data[:, :1]).any())

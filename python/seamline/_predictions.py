"""The store that `predict` writes, and the rule by which a later run may rely on its windows.

A chunk is written once. A run that makes a window whose chunk exists compares the two, and it makes every window unless
the store *vouches* for its network. So a run that ends has a store of its own network's output, whoever else wrote to it.
Only an update removes chunks. It does so between two entries of a numbered log, which it cannot write if another got there first.

A run that finds a later entry than its own has been *overtaken*, and ends. It may write once more before it finds out, since
Zarr fixes the names of the chunks. So in a store with a log, a run relies on no chunk without a stamp of its own image.
"""

from __future__ import annotations

import heapq
import itertools
import json
import math
import threading
import uuid
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np

from . import _native
from ._calls import log
from ._chunks import Array, ChunkedArray, Coordinate, Window, put_json, runs_of
from ._errors import BadInput, Failed
from ._fork_safety import remembered
from ._shards import TAIL_BYTES, ShardedArray, shard_side

Georeference = tuple[str | None, Sequence[float] | None]

# The array within the group.
VARIABLE = "probabilities"
# The plan of the run that began the store. It is written before the first chunk.
PLAN_FILE = "predict.json"
# Written before the first chunk of any network that is not known to be the plan's.
CHANGED_FILE = "changed"
# Says that two networks have written to the store at the same time.
MIXED_FILE = "mixed"
# The log of updates. Its last entry overrules the plan's version of the image.
UPDATES_FOLDER = "updates"
# The attributes that say where a store lies.
PLACE_KEYS = ("crs", "GeoTransform")
# Two processors may round a probability's byte differently, but by no more than this.
ROUNDING = 2
# The window on which a known network is checked is picked from among so many that are not blank.
PROBE_CANDIDATES = 16
# An image of more pixels than these is stored in shards, unless the caller says otherwise.
UNSHARDED_PIXELS_MAX = 1 << 28
# An update looks at the log again after removing so many windows.
REMOVED_AT_ONCE = 256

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
    aoi: str = "none"
    """The digest of the area of interest."""
    runs: list[list[int]] | None = None
    """The windows that it touches, by `Interest.runs`. The engine's reader expects just these."""
    network_output: str | int | None = None
    """Which of the network's outputs the caller has named."""
    shards: bool | None = False
    """Whether its chunks are packed into shards. A run that does not care has None."""

    def has_network_of(self, saved: dict[str, Any]) -> bool:
        names = {"version": self.version, "network_version": self.network_version}
        is_named = any(name is not None and saved.get(key) == name for key, name in names.items())
        is_read_alike = (saved.get("scores"), saved.get("network_output")) == (self.scores, self.network_output)
        return is_named and is_of_a_group(saved) and is_read_alike


def is_of_a_group(saved: dict[str, Any]) -> bool:
    """Before 0.4.0 a store was a bare array. Its plan may not describe all its chunks, and names the image otherwise."""
    return "variable" in saved


class Disturbed(Failed):
    """A run that this one has overtaken has changed the store. Another look at all windows mends that."""


class Predictions:
    """One run's view of a store. Its windows are numbered row by row."""

    def __init__(self, name: str, plan: Plan, is_update: bool = False) -> None:
        self.folder, self.plan = _native.Folder(name), plan
        self.is_update = is_update
        """Whether the store may be of another version of the image."""
        self._entries = 0
        self.name = self.folder.name.rstrip("/")
        self.columns = math.ceil(plan.image_shape[2] / plan.window)
        self.rows = math.ceil(plan.image_shape[1] / plan.window)
        self.runs = plan.runs or [[0, self.rows * self.columns]]
        self.count = sum(end - first for first, end in self.runs)
        # Looked for first, since another run may begin and finish meanwhile.
        is_taken = any(map(self.folder.has, (".zarray", ".zgroup", "zarr.json")))
        self.saved = self._read_plan()
        if is_taken and not self.saved:
            raise BadInput(f"{self.name} holds something else already; {START_AFRESH}")
        self.is_group = not self.saved or is_of_a_group(self.saved)
        self.shard = self._shard_side()
        array = f"{self.name}/{VARIABLE}" if self.is_group else self.name
        self.array = ChunkedArray(array, plan.window)
        if self.shard:
            self.array = ShardedArray(array, plan.window, self.shard, self.name, lambda: self._wanted)
        self._lock, self._has_noted_change = threading.Lock(), False
        self._check_is_unmixed()

    def _shard_side(self) -> int:
        """In pixels. It is 0 for a store without shards."""
        if self.saved:
            return int(self.saved.get("shard_side", 0))
        is_large = math.prod(self.plan.image_shape[1:]) > UNSHARDED_PIXELS_MAX
        return shard_side(self.plan.window) * (is_large if self.plan.shards is None else self.plan.shards)

    def _adopt_plan(self) -> None:
        """Another run may have begun the store since this one chose its layout."""
        self.saved = self._read_plan()
        if self._shard_side() != self.shard:
            raise BadInput(f"{self.name} was begun with another shards= by a call beside this one; {START_AFRESH}")

    def _check_is_unmixed(self) -> None:
        if self.folder.has(MIXED_FILE) and not self.is_finished():
            raise BadInput(f"{self.name} was written by two networks at once; {START_AFRESH}")

    def _last_entry(self, log_folder: str) -> int:
        return max(map(int, filter(str.isdecimal, self.folder.names(log_folder))), default=0)

    def _read_plan(self) -> dict[str, Any]:
        """Refuses any other plan than this run's."""
        try:
            saved = dict(json.loads(self.folder.get(PLAN_FILE) or "{}"))
            self._entries = self._last_entry(UPDATES_FOLDER) if saved else 0
            if self._entries:
                saved |= self._entry(self._entries)
        except (json.JSONDecodeError, UnicodeError, TypeError):
            raise BadInput(f"{self.name} has a damaged {PLAN_FILE}; {START_AFRESH}") from None
        # What is not compared here shows in the windows.
        unchecked = {"scores", "network_output"}
        if self.is_update or not is_of_a_group(saved):
            unchecked.add("image_version")
        for key, value in asdict(self.plan).items():
            before = None if key in unchecked or not saved else saved.get(key, getattr(Plan, key, None))
            if before != value and None not in (before, value):
                fix = START_AFRESH + ", or say update=True" * (key == "image_version")
                raise BadInput(f"{self.name} was begun with {key} {before!s:.100}, and not {value!s:.100}; {fix}")
        if saved.get("is_removing") and not self.is_update:
            raise BadInput(f"{self.name} is being updated, or its update was stopped; say update=True")
        return saved

    def may_be_outdated(self) -> bool:
        """Whether it may have windows of another image."""
        return bool(self.saved) and (self.is_update or self.has_log())

    def has_log(self) -> bool:
        """If so, a run that was overtaken can store a window of another image at any time."""
        return self._entries > 0

    def check_is_not_overtaken(self) -> None:
        """If it is, it may have finished the store under the other run's hands, and then closes it again."""
        if (last := self._last_entry(UPDATES_FOLDER)) == self._entries:
            return
        if self._entry(last).get("is_removing") or not self._has_final_files():
            self._withdraw_array()
        raise self._overtaken()

    def _overtaken(self) -> Failed:
        return Failed(f"another call is updating {self.name}; repeat this one when that has ended")

    def _has_final_files(self) -> bool:
        return bool(self.array.find_final(self.rows, self.columns)[self._wanted].all())

    def check_can_be_updated(self, image: _native.Reader) -> None:
        if not self.is_group:
            raise BadInput(
                f"{self.name} is older than 0.4.0, and cannot tell which windows have changed; {START_AFRESH}"
            )
        if before := self.saved.get("place") or self.array.attributes():
            crs, numbers = map(before.get, PLACE_KEYS)
            if not image.lies_at(crs, [float(it) for it in numbers.split()] if numbers else None):
                raise BadInput(f"{self.name} was made of an image that lies elsewhere; {START_AFRESH}")

    def adopt_image(self, stale: Array) -> None:
        """Removes these windows, after which the store is an unfinished one of this run's image."""
        is_current = self.saved["image_version"] == self.plan.image_version and not self.saved.get("is_removing")
        if is_current and not len(stale):
            return
        # The log keeps the store's place, since `finish` may have to replace the attributes.
        attributes = self.array.attributes()
        place = self.saved.get("place") or {key: attributes.get(key) for key in PLACE_KEYS if attributes}

        def note(is_removing: bool) -> None:
            entry = {"image_version": self.plan.image_version, "is_removing": is_removing, "place": place}
            if not self._append(self._entries + 1, entry):
                raise self._overtaken()
            self._entries, self.saved = self._entries + 1, self.saved | entry

        note(is_removing=True)
        parts = sorted(map(self.window, stale), key=self.array.final_key)
        for first in range(0, len(parts), REMOVED_AT_ONCE):
            self.check_is_not_overtaken()
            self._withdraw_array()
            try:
                self.array.remove(parts[first : first + REMOVED_AT_ONCE])
            finally:
                self._own_up_if_overtaken()
        note(is_removing=False)

    def _own_up_if_overtaken(self) -> None:
        """It may have removed a window on which a later run relies. So it overtakes that one in turn, and closes the store."""
        while (last := self._last_entry(UPDATES_FOLDER)) != self._entries:
            if self._append(last + 1, self._entry(last) | {"is_removing": True}):
                self._withdraw_array()
                raise self._overtaken()

    def _entry(self, number: int) -> dict[str, Any]:
        return dict(json.loads(self.folder.get(f"{UPDATES_FOLDER}/{number}") or ""))

    def _append(self, number: int, entry: dict[str, Any]) -> bool:
        """Whether no other run has written that entry first."""
        name, content = f"{UPDATES_FOLDER}/{number}", json.dumps(entry | {"run": uuid.uuid4().hex}).encode()
        # A request whose answer was lost is repeated, and then finds its own entry.
        return self.folder.put(name, content) or self.folder.get(name) == content

    def _withdraw_array(self) -> None:
        """Undoes `finish`, since other readers would take a missing window for one without data."""
        # That mark counts only in a store that has never been finished.
        self.folder.remove([MIXED_FILE] * self.is_finished() + list(self.array.GROUP_FILES))
        self.array.folder.remove([self.array.METADATA_FILE])

    def tail(self, part: Window) -> bytes:
        return self.array.tail(part)

    def is_wanted(self) -> Array:
        """Whether each window is to have a chunk."""
        is_wanted = np.zeros(self.rows * self.columns, bool)
        for first, end in self.runs:
            is_wanted[first:end] = True
        return is_wanted

    @remembered
    def _wanted(self) -> Array:
        return self.is_wanted().reshape(self.rows, self.columns)

    def number(self, part: Window) -> int:
        return part.top // self.plan.window * self.columns + part.left // self.plan.window

    def window(self, number: int) -> Window:
        side, (_, height, width) = self.plan.window, self.plan.image_shape
        top, left = (side * index for index in divmod(int(number), self.columns))
        return Window(top, left, min(side, height - top), min(side, width - left))

    def find_stored(self) -> Array:
        """Whether each window has its chunk."""
        if not self.saved:
            self._adopt_plan()
        if not self.saved:
            return np.zeros(self.rows * self.columns, bool)
        return self.array.find(self.rows, self.columns).ravel()

    def vouches(self) -> bool:
        """Whether all chunks that have been found so far are known to be of this run's network."""
        return self.plan.has_network_of(self.saved) and not self.folder.has(CHANGED_FILE)

    def to_check(self, stored: Array) -> Array:
        """Those of some stored windows on which this run's network must be checked."""
        if self.vouches():
            return np.array([self.most_telling(stored)])
        advice = "a store that only one version= has written needs just one"
        log.warning("all %d windows of %s are made again, and compared; %s", len(stored), self.name, advice)
        return stored

    def most_telling(self, stored: Array) -> int:
        """Which of these windows to check a network on. Networks agree on a blank, so it is one that compresses badly."""

        def values(number: int) -> Array:
            return self.array.get_bytes(self.window(number))

        varied = (number for number in np.random.default_rng(0).permutation(stored) if is_varied(values(number)))
        candidates = list(itertools.islice(varied, PROBE_CANDIDATES))
        # A window without data is 0 whatever the network, and any other says more.
        candidates = candidates or heapq.nlargest(1, stored, key=lambda number: bool(values(number).any()))
        return int(max(candidates, key=lambda number: len(self.array.stored(self.window(number)))))

    def begin(self, classes: int) -> int:
        """Saves the plan, unless there is one. Returns the number of classes that the store has."""
        with self._lock:
            if not self.saved:
                plan = asdict(self.plan) | {"classes": classes, "variable": VARIABLE, "shards": self.shard > 0}
                if isinstance(self.array, ShardedArray):
                    plan |= {"shard_side": self.shard, "shard_runs": runs_of(self.array.shards_with(self._wanted))}
                put_json(self.folder, PLAN_FILE, plan)
                self._adopt_plan()
        return int(self.saved["classes"])

    def put(self, part: Window, chunk: _native.Chunk, is_stored: bool, is_check: bool) -> tuple[bytes, bool]:
        """Stores a window in one request, or compares it with the stored one. A run's checks come before its other windows.

        Gives the tail of the chunk that is stored, and whether that differs.
        """
        if not is_stored:
            with self._lock:
                if not (self.plan.has_network_of(self.saved) or self._has_noted_change):
                    self.folder.put(CHANGED_FILE, b"")
                    self._has_noted_change = True
            if tail := self.array.put_chunk(part, chunk):
                return tail, False
        return self._compare(part, self.array.as_bytes(chunk.content(), part), is_check)

    def _compare(self, part: Window, probabilities: Array, is_check: bool = False) -> tuple[bytes, bool]:
        """Where another image may explain a difference, it is left to the caller."""
        content = self.array.stored(part)
        if not content and self._last_entry(UPDATES_FOLDER):
            return b"", True
        stored = self.array.decode(content, part)
        differs = bool((np.maximum(stored, probabilities) - np.minimum(stored, probabilities)).max() > ROUNDING)
        if differs and (is_check or not self._last_entry(UPDATES_FOLDER)):
            raise self.refusal_of_network(part, is_check)
        return content[-TAIL_BYTES:], differs

    def refusal_of_network(self, part: Window, is_check: bool = False) -> BadInput:
        """Unless that has shown in a check, this run may have stored windows beside the other network's."""
        if not is_check:
            self.folder.put(MIXED_FILE, b"")
        why = f"was begun with another network or image, which gave other values on {part}"
        return BadInput(f"{self.name} {why}; {START_AFRESH}")

    def unpacked(self) -> list[Window]:
        """The shards that are yet to be packed."""
        return self.array.unpacked() if isinstance(self.array, ShardedArray) else []

    def pack(self, shard: Window) -> None:
        assert isinstance(self.array, ShardedArray)
        self.array.pack(shard, self._compare)

    def is_finished(self) -> bool:
        return self.array.folder.has(self.array.METADATA_FILE)

    def finish(self, georeference: Georeference, has_holes: bool) -> None:
        """A hole is 0 in every class. That is no fill value, or xarray would mask each class that is merely unlikely."""
        self._check_is_unmixed()
        self.check_is_not_overtaken()
        saved = self.saved
        shape = (saved["classes"], *self.plan.image_shape[1:])
        attributes = (
            {"_ARRAY_DIMENSIONS": ["band", "y", "x"], "proj:shape": shape[1:]}
            | placing(georeference)
            | ({"nodata": 0} if has_holes else {})
        )
        if self.is_group:
            if has_holes and (before := self.array.attributes()) and "nodata" not in before:
                self._withdraw_array()
                self.array.folder.remove([self.array.ATTRIBUTES_FILE])
            # With a plan of its own, the array is still a store if it is moved out of the group.
            put_json(self.array.folder, PLAN_FILE, {key: it for key, it in saved.items() if key != "variable"})
            files = self.array.metadata(shape, np.uint8, attributes)
            self.array.finish_group(self.folder, VARIABLE, files, centres(georeference, *shape[1:]))
            self.check_is_not_overtaken()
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

"""A `.zarr` in the store that is so long that its chunks are placed, and that is updated while it is read.

Its data are a few plots, each of one certain class. So the right map is known without the program.
"""

import itertools
import json
import subprocess
import zlib
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import numpy as np
import zarr

from history.record import Breaches, Entry, Record

from . import bucket, errands
from .surveys import has_failed, outcome_of

CLASSES, HEIGHT, WIDTH, PLOT = 4, 40, 540_000, 256
# Where the plots begin. Each is in another of the map's chunks.
STARTS = (0, 50_176, 262_144, 530_432)
OUT = "maps/patched/map.zarr"
GZIP = 16 + zlib.MAX_WBITS
OPTIONS = ("--scores=logits", "--trust-input", f"--tile={PLOT}")


class Patcher:
    def __init__(self, clients: Any, models: Path, store: bucket.Bucket) -> None:
        self.clients, self.wire, self.draw, self.store = clients, clients.wire, clients.draw, store
        self.path, shape, chunks = models / "plots.zarr", (CLASSES, HEIGHT, WIDTH), (CLASSES, HEIGHT, PLOT)
        self.scores = zarr.create_array(self.path, shape=shape, chunks=chunks, dtype="f4", fill_value=np.nan)
        self.classes = [0] * len(STARTS)
        self.shown: list[int] | None = None
        for plot in range(len(STARTS)):
            self.edit(plot)

    def edit(self, plot: int) -> str:
        self.classes[plot] = (self.classes[plot] + self.draw.randrange(1, CLASSES)) % CLASSES
        logits = np.zeros((CLASSES, HEIGHT, PLOT), np.float32)
        logits[self.classes[plot]] = 9
        self.scores[:, :, STARTS[plot] : STARTS[plot] + PLOT] = logits
        return f"--changed=0,{STARTS[plot]},{HEIGHT}x{PLOT}"

    def look_once(self) -> list[int] | str | None:
        """Each plot's class, for a reader who goes by the consolidated metadata."""
        if (metadata := self.store.request("GET", f"{OUT}/.zmetadata")) is None:
            return None
        try:
            array, found = json.loads(metadata)["metadata"]["labels/.zarray"], []
            for column, left in (divmod(start, array["chunks"][1]) for start in STARTS):
                chunk = self.store.request("GET", f"{OUT}/labels/0{array['dimension_separator']}{column}")
                # The rest of a chunk is 60 MB of padding.
                rows = zlib.decompressobj(GZIP).decompress(chunk, HEIGHT * array["chunks"][1])
                labels = np.frombuffer(rows, np.uint8).reshape(HEIGHT, array["chunks"][1])
                found.append(np.unique(labels[:, left : left + PLOT]).item())
        except (KeyError, ValueError, TypeError, zlib.error) as error:
            return f"broken: {error!r}"
        return found

    def look(self, *allowed: list[int] | None) -> None:
        """A map may be replaced while it is being read, so a reading counts only if the next one agrees."""
        began, readings = self.wire.now(), (self.look_once() for _ in itertools.count())
        reading = next(reading for reading, following in itertools.pairwise(readings) if reading == following)
        self.wire.write("patched map", began, map=reading, allowed=allowed)

    def label(self, words: list[Any]) -> Entry:
        began, outcome = self.wire.now(), outcome_of(self.clients, "label", *words, user=errands.OPERATOR)
        while outcome["code"] == 0 and outcome["last"]["event"] == "submitted" and self.clients.has_time():
            watch = outcome_of(self.clients, "watch", outcome["last"]["job"], user=errands.OPERATOR)
            outcome = watch if watch["last"] or watch["code"] != 1 else outcome
        return dict(self.wire.write("patch", began, words=list(map(str, words)), **outcome))

    def restore(self, version: int) -> bool:
        command = [self.clients.program.path, "versions", f"{bucket.URL}/{OUT}", f"--restore={version}"]
        began, done = self.wire.now(), subprocess.run(command, capture_output=True, text=True, check=False)
        self.wire.write("patch", began, words=command[1:], code=done.returncode, last="restore", reply=done.stderr)
        return done.returncode == 0

    def patch(self) -> None:
        """Changes one plot, or now and then two, and reads the map meanwhile. Some updates are then undone and made again."""
        before = self.shown
        named = [self.edit(plot) for plot in self.draw.sample(range(len(STARTS)), self.draw.choice([1, 1, 1, 1, 2]))]
        after = list(self.classes)
        done = self.update(before, after, named * self.draw.randint(0, 1))
        if done and before and self.draw.random() < 0.25 and self.restore(done["update"]["parent"]):
            self.look(before if done["update"]["changed_tiles"] else after)
            self.update(before, after, [])
        self.clients.stopping.wait(2)

    def update(self, before: list[int] | None, after: list[int], named: list[str]) -> Entry | None:
        """Repeats the command until it succeeds, and gives its last report."""
        words = [self.path, *OPTIONS, "-o", f"{bucket.URL}/{OUT}", *["--update", *named] * bool(before)]
        while self.clients.has_time():
            with ThreadPoolExecutor(1) as pool:
                command = pool.submit(self.label, words + ["--detach"] * (self.draw.random() < 0.7))
                while not wait([command], 0.3).done:
                    self.look(before, after)
            if command.result()["code"] == 0 and command.result()["last"]["event"] == "done":
                self.shown = after
                self.look(after)
                return dict(command.result()["last"])
        return None


def a_patched_map_is_whole_and_the_latest(record: Record, _: object) -> Breaches:
    """Promise 467."""
    for entry in record.of("patch"):
        if has_failed(entry):
            yield "an update of the long map failed, or a restore did", entry
    for entry in record.of("patched map"):
        if entry["map"] not in entry["allowed"]:
            yield "the long map is a mixture, or not the latest", entry


def some_map_was_patched(record: Record, _: object) -> Breaches:
    if record.has_store and not any(it["code"] == 0 and "--update" in it["words"] for it in record.of("patch")):
        yield ("the long map was never updated",)


ALWAYS = (a_patched_map_is_whole_and_the_latest, some_map_was_patched)

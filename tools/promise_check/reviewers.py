"""Two reviewers who correct one map at the same time with `--update`, and the promises that they are held to."""

import functools
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

import rasters
from history import maps
from history.digests import fingerprint
from history.record import Breaches, Entry, Record
from history.work import Reference

from . import bucket
from .surveys import has_failed, outcome_of

SHAPE, CHUNK, VARIANTS = (4, 96, 1120), 160, 3
OPTIONS = ("--scores=logits", "--smoothing=1.5", "--tile=32")
REPORTED = ("status", "round", "bound", "score", "gap", "digest")
# Where each reviewer makes their own class certain. The two meet, across a seam and the edge of a chunk.
CORRECTIONS = (np.s_[20:70, 930:960], np.s_[40:90, 960:1030])
# Whose corrections each of a map's updates may find in the input. The last may find nothing new.
LINEAGES = ([[0], [0, 1], [0, 1]], [[1], [0, 1], [0, 1]], [[0, 1], [0, 1]])


def write_scores(path: Path, seed: int, reviewer: int | None = None) -> None:
    """All of a Zarr array, or the one chunk that a reviewer corrects."""
    scores, lefts = rasters.speckled(seed, *SHAPE[1:], classes=SHAPE[0])[1], range(0, SHAPE[2], CHUNK)
    if reviewer is None:
        path.mkdir()
        for label, place in enumerate(CORRECTIONS):
            scores[label][place] = -30
        about = {"zarr_format": 2, "shape": SHAPE, "chunks": [*SHAPE[:2], CHUNK], "dtype": "<f4", "order": "C"}
        (path / ".zarray").write_text(json.dumps(about | dict.fromkeys(("compressor", "filters", "fill_value"))))
    else:
        scores[reviewer][CORRECTIONS[reviewer]] = 30
        lefts = lefts[CORRECTIONS[reviewer][1].start // CHUNK :][:1]
    for left in lefts:
        draft = path.with_name(f"{path.name}-{left}")
        draft.write_bytes(scores[:, :, left : left + CHUNK].tobytes())
        draft.replace(path / f"0.0.{left // CHUNK}")


def reading_of(path: Path) -> Entry:
    """What GDAL sees of a map, and whose corrections are in it."""
    try:
        labels = rasters.read(path)
    except OSError:
        return {"map": "broken", "corrected": []}
    corrected = [reviewer for reviewer, place in enumerate(CORRECTIONS) if (labels[place] == reviewer).all()]
    return {"map": fingerprint(labels.tobytes()), "corrected": corrected}


def proof_of(done: Entry) -> tuple[Any, ...]:
    return tuple(done.get(key) for key in REPORTED)


class Reviewers:
    def __init__(self, clients: Any, models: Path, store: bucket.Bucket, seed: int) -> None:
        self.clients, self.wire, self.draw, self.numbers = clients, clients.wire, clients.draw, itertools.count()
        self.models, self.store, self.seed = models, store, seed
        os.environ.update(store.environment)

    def review(self) -> None:
        """Makes a map, which both reviewers then correct. Each repeats their update until it succeeds."""
        name, seed = f"reviewed-{next(self.numbers)}", self.seed + self.draw.randrange(VARIANTS)
        way, file = self.draw.choice(["local", "local", "store", "detached"]), f"map{self.draw.choice(maps.ENDINGS)}"
        scores, folder = self.models / f"{name}.zarr", Path(self.clients.scratch.name, name)
        out, about = f"{folder if way == 'local' else f'{bucket.URL}/maps/{name}'}/{file}", {"name": name, "seed": seed}
        folder.mkdir()

        def work(reviewer: int | None) -> bool:
            time.sleep(self.draw.choice([0, 0.1, 0.5, 2]))
            write_scores(scores, seed, reviewer)
            words = [scores, *OPTIONS, "-o", out, *["--update"] * (reviewer is not None)]
            while self.clients.has_time():
                began, outcome = self.wire.now(), self.label(words, way == "detached")
                self.wire.write("update", began, **about, reviewer=reviewer, way=way, **outcome)
                began, reading = self.wire.now(), self.look(out)
                self.wire.write("reviewed map", began, **about, **reading)
                if outcome["code"] == 0:
                    return True
                time.sleep(self.draw.random())
            return False

        if work(None):
            with ThreadPoolExecutor() as pool:
                list(pool.map(work, range(len(CORRECTIONS))))
        shutil.rmtree(folder)
        self.clients.stopping.wait(1)

    def label(self, words: list[Any], is_detached: bool) -> Entry:
        outcome = outcome_of(self.clients, "label", *words, *["--detach"] * is_detached)
        if outcome["code"] or outcome["last"]["event"] != "submitted":
            return outcome
        watches = (outcome_of(self.clients, "watch", outcome["last"]["job"]) for _ in itertools.count())
        return next(watch for watch in watches if watch["last"] or watch["code"] != 1 or not self.clients.has_time())

    def look(self, out: str) -> Entry:
        """A map may be replaced while it is being read, so a reading counts only if the next one agrees."""
        readings = (self.look_once(out) for _ in itertools.count())
        return next(reading for reading, following in itertools.pairwise(readings) if reading == following)

    def look_once(self, out: str) -> Entry:
        if (key := out.removeprefix(f"{bucket.URL}/")) == out:
            return reading_of(Path(out))
        with tempfile.TemporaryDirectory() as copy:
            for part in self.store.keys(key):
                if (content := self.store.request("GET", part)) is not None:
                    Path(copy, part).parent.mkdir(parents=True, exist_ok=True)
                    Path(copy, part).write_bytes(content)
            return reading_of(Path(copy, key))


@functools.cache
def versions(program: Path, seed: int) -> dict[tuple[Any, ...], Entry]:
    """By its last report, each map that one process gets for some order of the corrections and the updates."""
    found = {}
    for lineage in LINEAGES:
        with tempfile.TemporaryDirectory() as scratch:
            scores, out, made = Path(scratch, "scores.zarr"), Path(scratch, "map.tif"), set()
            write_scores(scores, seed)
            for reviewers in ([], *lineage):
                for reviewer in set(reviewers) - made:
                    write_scores(scores, seed, reviewer)
                made = set(reviewers)
                words = [scores, *OPTIONS, "--threads=1", "--json", "-o", out, *["--update"] * bool(made)]
                printed = subprocess.run([program, "label", *words], capture_output=True, check=True).stdout
                found[proof_of(json.loads(printed.splitlines()[-1]))] = reading = reading_of(out)
                assert reading["corrected"] == reviewers, "one process has not made the corrections"
    return found


def an_update_gives_the_bits_of_one_process(record: Record, reference: Reference) -> Breaches:
    """Promises 115 and 137. From its first version on, the map is always a whole one."""
    made = set()
    for entry in sorted(record.of("update", "reviewed map"), key=lambda entry: entry["ended"]):
        allowed = versions(reference.program, entry["seed"])
        if entry.get("code") == 0:
            made.add(entry["name"])
            if proof_of(entry["last"]) not in allowed:
                yield "an update has other reports than in one process", entry
        elif "map" in entry and entry["name"] in made and entry["map"] not in [it["map"] for it in allowed.values()]:
            yield "a reviewed map is no version that one process makes", entry


def no_correction_is_lost(record: Record, _: object) -> Breaches:
    """Promise 138. Once an update has succeeded, every reading of the map has its correction."""
    for update in record.of("update"):
        if update["code"] == 0 and update["reviewer"] is not None:
            for look in record.of("reviewed map"):
                is_later = look["name"] == update["name"] and look["began"] >= update["ended"]
                if is_later and update["reviewer"] not in look["corrected"]:
                    yield "a map lacks a correction that was confirmed", update, look


def only_a_rival_fails_an_update(record: Record, _: object) -> Breaches:
    """Promises 28 and 138."""
    for update in record.of("update"):
        if has_failed(update):
            earlier = [
                it for it in record.of("update") if it["name"] == update["name"] and it["ended"] < update["began"]
            ]
            if update["reviewer"] is None or any(it["code"] == 0 and it["reviewer"] is not None for it in earlier):
                yield "an update failed while nobody else was at work on its map", update


def some_map_was_corrected(record: Record, _: object) -> Breaches:
    if not any(len(look["corrected"]) == len(CORRECTIONS) for look in record.of("reviewed map")):
        yield ("no map got both of its corrections",)


ALWAYS = (
    an_update_gives_the_bits_of_one_process,
    no_correction_is_lost,
    only_a_rival_fails_an_update,
    some_map_was_corrected,
)

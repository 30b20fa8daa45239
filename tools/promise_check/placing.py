"""A `.zarr` in the store that has so many chunks that the nodes write them straight to their names. Each version has one class."""

import functools
import itertools
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import zarr

from history import maps
from history.record import Breaches, Record
from history.work import Reference

from . import bucket, errands

CLASSES, SHAPE, OUT = 3, (4100, 3600), "maps/placed/map.zarr"


def write_scores(folder: Path, winner: int) -> Path:
    path = folder / f"all-{winner}.zarr"
    array = zarr.create_array(path, shape=(CLASSES, *SHAPE), chunks=(CLASSES, 1024, 1024), dtype="u1")
    array[:] = 27
    array[winner] = 201
    return path


class Placer:
    def __init__(self, clients: Any, models: Path, store: bucket.Bucket) -> None:
        self.clients, self.store, self.winners = clients, store, itertools.cycle(range(CLASSES))
        self.models = [str(write_scores(models, winner)) for winner in range(CLASSES)]
        self.allowed: list[int | None] = [None]

    def look(self, state: str) -> None:
        wire = self.clients.wire
        wire.write("placed map", wire.now(), map=maps.read(self.store / OUT), allowed=self.allowed, state=state)

    def publish(self) -> None:
        """Every fourth job is cancelled while it publishes."""
        clients, user, winner = self.clients, errands.USERS[0], next(self.winners)
        body = {"key": os.urandom(8).hex(), "model": self.models[winner], "output": {"path": f"{bucket.URL}/{OUT}"}}
        self.allowed = [*self.allowed, winner]
        entry = clients.insist("aside", user, "POST", "jobs", body | {"reading": {"scores": "probabilities"}})
        if entry["status"] == 200:
            job, is_unwanted = entry["reply"]["job"], clients.draw.random() < 0.25
            for state in (status["state"] for status in clients.errands.statuses(job)):
                if state == "done":
                    self.allowed = [winner]
                elif state == "cancelled":
                    self.allowed = self.allowed[:-1]
                if state not in ("queued", "running", "paused"):
                    self.look(state)
                if state == "publishing" and is_unwanted:
                    clients.insist("aside", user, "POST", f"jobs/{job}/cancel")
        clients.stopping.wait(3)


@functools.cache
def alone(program: Path, winner: int | None) -> str | None:
    if winner is None:
        return None
    with tempfile.TemporaryDirectory() as scratch:
        model, out = write_scores(Path(scratch), winner), Path(scratch, "map.zarr")
        subprocess.run([program, "label", model, "--scores=probabilities", "-o", out], capture_output=True, check=True)
        return maps.read(out)


def a_placed_map_is_whole_and_the_latest(record: Record, reference: Reference) -> Breaches:
    """Promises 43, 44 and 115."""
    for entry in record.of("placed map"):
        if entry["state"] == "failed":
            yield "a job with a large map failed", entry
        elif entry["map"] not in [alone(reference.program, winner) for winner in entry["allowed"]]:
            yield "the large map is not that of the latest job, whole", entry


def some_map_was_placed(record: Record, _: object) -> Breaches:
    if record.has_store and not any(entry["state"] == "done" for entry in record.of("placed map")):
        yield ("no large map was published",)


ALWAYS = (a_placed_map_is_whole_and_the_latest, some_map_was_placed)

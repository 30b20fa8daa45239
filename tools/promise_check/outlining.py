"""`polygons --cluster` on a map of several squares, which is held to the bytes of one process."""

import functools
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import rasters
from history.digests import fingerprint
from history.record import Breaches, Entry, Record
from history.work import Reference

from . import errands
from .surveys import has_failed

SHAPE, OPTIONS = (60, 70_000), ("--threads=1", "--simplify=1.5")
WITH_THE_PACKAGE = {"SEAMLINE_PYTHON": sys.executable}


def write_map(path: Path, seed: int) -> Path:
    return Path(rasters.write(path, rasters.speckled(seed, *SHAPE, classes=3, parcel=13)[0], nodata=255, tiled=True))


def files_of(folder: Path) -> Entry:
    return {path.name: fingerprint(path.read_bytes()) for path in folder.glob("*")}


class Outliner:
    def __init__(self, clients: Any, models: Path, seed: int) -> None:
        self.clients, self.seed, self.map = clients, seed, write_map(models / "outlined.tif", seed)
        os.environ.update(WITH_THE_PACKAGE)

    def outline(self) -> None:
        clients, out = self.clients, Path(self.clients.scratch.name, "outlines.parquet")
        began, words = clients.wire.now(), ["polygons", self.map, *OPTIONS, "-o", out]
        with clients.program.start(errands.USERS[0], *words, has_events=False) as (child, end):
            child.stdout.read()
            code, complaints = end()
        clients.wire.write(
            "outlines", began, seed=self.seed, code=code, last=None, reply=complaints, files=files_of(out)
        )
        shutil.rmtree(out, ignore_errors=True)
        clients.stopping.wait(8)


@functools.cache
def alone(program: Path, seed: int) -> Entry:
    with tempfile.TemporaryDirectory() as scratch:
        labels, out = write_map(Path(scratch, "outlined.tif"), seed), Path(scratch, "outlines.parquet")
        command = [program, "polygons", labels, *OPTIONS, "-o", out]
        subprocess.run(command, capture_output=True, check=True, env=os.environ | WITH_THE_PACKAGE)
        return files_of(out)


def polygons_have_the_bytes_of_one_process(record: Record, reference: Reference) -> Breaches:
    """Promise 468."""
    for entry in record.of("outlines"):
        if has_failed(entry):
            yield "a map could not be outlined", entry
        elif entry["code"] == 0 and entry["files"] != alone(reference.program, entry["seed"]):
            yield "polygons have other bytes than in one process", entry


def some_map_was_outlined_by_nodes(record: Record, _: object) -> Breaches:
    if not any(entry["code"] == 0 and "outlined here" not in entry["reply"] for entry in record.of("outlines")):
        yield ("the nodes outlined no map",)


ALWAYS = (polygons_have_the_bytes_of_one_process, some_map_was_outlined_by_nodes)

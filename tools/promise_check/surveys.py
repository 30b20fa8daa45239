"""Jobs with hundreds of tiles, a sea and holes. The others are too small for their work to be shared out as a real job's is."""

import functools
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import zarr

import rasters
from history.digests import fingerprint
from history.program import PATIENCE_SECONDS
from history.promises import essence
from history.record import Breaches, Entry, Record
from history.work import Reference

from . import bucket, errands

OPTIONS = ("--scores=probabilities", "--smoothing=2")
USUAL = ("--tile=64", "--max-rounds=12")
VARIANTS = ((), ("--min-area=200",))
# So many tiles that they do not fit in the memory of small workers.
FINE = ("--tile=8", "--max-rounds=3")


def options_of(variant: tuple[str, ...]) -> tuple[str, ...]:
    return *OPTIONS, *(() if variant == FINE else USUAL), *variant


def write_survey(path: Path, seed: int) -> Path:
    logits = 2 * rasters.speckled(seed, 900, 1300)[1]
    logits[:, 100:700, 700:] *= 0.02
    values = np.uint8(255 * rasters.softmax(logits))
    values[:, 500:, :600] = 0
    zarr.create_array(path, data=values, chunks=(len(values), 128, 128), zarr_format=2)
    return path


def outcome_of(clients: Any, *words: Any, user: str = errands.USERS[0]) -> Entry:
    """Runs one command of the program to its end."""
    with clients.program.start(user, *words) as (child, end):
        events, (code, complaints) = list(map(json.loads, child.stdout)), end()
    return {"code": code, "last": events[-1] if events else None, "reply": complaints}


def has_failed(entry: Entry) -> bool:
    """A command may give up before any node has answered it, and the recorder kills those that outlast it."""
    return entry["code"] > 0 and (bool(entry["last"]) or entry["ended"] - entry["began"] < PATIENCE_SECONDS)


class Surveyor:
    def __init__(self, clients: Any, models: Path, store: bucket.Bucket, seed: int) -> None:
        self.clients, self.seed, path = clients, seed, write_survey(models / "survey.zarr", seed)
        # In a store, strips are run and dealt by rows.
        (folder := models / "strips").mkdir()
        rasters.write(folder / "survey.tif", zarr.open_array(path)[:], interleave="pixel")
        self.ways = [path], [path, "--upload"], [store.upload(path)], [f"{store.upload(folder)}/survey.tif"]

    def label(self) -> None:
        self.label_as(self.clients.draw.choice(VARIANTS), "survey.tif")

    def label_finely(self) -> None:
        self.label_as(FINE, "fine-survey.tif")

    def label_as(self, variant: tuple[str, ...], name: str) -> None:
        clients, out = self.clients, Path(self.clients.scratch.name, name)
        began, way = clients.wire.now(), clients.draw.choice(self.ways)
        outcome = outcome_of(clients, "label", *way, *options_of(variant), "-o", out)
        file = fingerprint(rasters.read(out).tobytes()) if outcome["code"] == 0 else None
        clients.wire.write(
            "survey", began, seed=self.seed, way=list(map(str, way)), variant=variant, file=file, **outcome
        )
        clients.stopping.wait(3)


@functools.cache
def alone(program: Path, seed: int, *variant: str) -> tuple[Entry, str]:
    with tempfile.TemporaryDirectory() as scratch:
        model, out = write_survey(Path(scratch, "survey.zarr"), seed), Path(scratch, "survey.tif")
        command = [program, "label", model, *options_of(variant), "--threads=1", "--json", "-o", out]
        done = json.loads(subprocess.run(command, capture_output=True, check=True).stdout.splitlines()[-1])
        return essence(done), fingerprint(rasters.read(out).tobytes())


def a_survey_gives_the_bits_of_one_process(record: Record, reference: Reference) -> Breaches:
    """Promises 1, 28 and 140."""
    for entry in record.of("survey"):
        if has_failed(entry):
            yield "a survey could not be labeled", entry
        elif entry["code"] == 0:
            if (essence(entry["last"]), entry["file"]) != alone(reference.program, entry["seed"], *entry["variant"]):
                yield "a survey has another map or other reports than in one process", entry


def some_survey_was_labeled(record: Record, _: object) -> Breaches:
    if not any(entry["code"] == 0 for entry in record.of("survey")):
        yield ("no survey was labeled",)


ALWAYS = (a_survey_gives_the_bits_of_one_process, some_survey_was_labeled)

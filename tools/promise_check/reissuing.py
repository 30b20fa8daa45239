"""A series that the nodes publish by themselves, again and again under the same names, while faults lie in wait for it."""

import itertools
import os
import tempfile
import time
from pathlib import Path
from typing import Any

from history.record import Breaches, Entry, Record
from history.work import Reference

from . import bucket, errands, series
from .surveys import has_failed, outcome_of

EDITIONS, FOLDER = 3, "reissued"
NAMES = (*map(str, series.YEARS), "change")
AMBUSH_SECONDS = 30


def await_an_install(outputs: Path) -> bool:
    """Returns as soon as one of the series' files has been replaced, which is mostly before the others have."""

    def inodes() -> set[int]:
        return {entry.inode() for entry in os.scandir(outputs / FOLDER) if entry.name.removesuffix(".tif") in NAMES}

    before, deadline = inodes(), time.monotonic() + AMBUSH_SECONDS
    while inodes() == before:
        if time.monotonic() > deadline:
            return False
        time.sleep(0.001)
    return True


class Reissuer:
    def __init__(self, clients: Any, models: Path, shared: Any, seed: int, is_in_store: bool) -> None:
        self.clients, self.shared, self.is_in_store = clients, shared, is_in_store
        self.out = f"{bucket.URL}/maps/{FOLDER}" if is_in_store else clients.outputs / FOLDER
        folders = {seed + number: models / f"edition-{is_in_store}-{number}" for number in range(EDITIONS)}
        self.editions = itertools.cycle([(seed, series.write_inputs(path, seed)) for seed, path in folders.items()])
        self.allowed: list[int | None] = [None]
        (clients.outputs / FOLDER).mkdir(exist_ok=True)

    def files(self) -> Entry:
        if not self.is_in_store:
            with self.shared.using_outputs():
                return dict(series.reading_of(self.out)["files"])
        with tempfile.TemporaryDirectory() as copy:
            for name in NAMES:
                if (content := self.shared.store.request("GET", f"maps/{FOLDER}/{name}.tif")) is not None:
                    Path(copy, f"{name}.tif").write_bytes(content)
            return dict(series.reading_of(Path(copy))["files"])

    def submit(self, inputs: Path) -> str | None:
        clients, words = self.clients, series.words_of("series", inputs, self.out)
        words += ["--detach", "--key", os.urandom(8).hex(), *["--upload"] * (clients.draw.random() < 0.3)]
        while clients.has_time():
            began, outcome = clients.wire.now(), outcome_of(clients, "label", *words)
            clients.wire.write("reissue", began, **outcome)
            if outcome["last"] and "job" in outcome["last"]:
                return str(outcome["last"]["job"])
            time.sleep(1)
        return None

    def publish(self) -> None:
        """Every fourth job is cancelled while it publishes."""
        clients, (seed, inputs) = self.clients, next(self.editions)
        self.allowed, is_unwanted = [*self.allowed, seed], clients.draw.random() < 0.25
        job = self.submit(inputs)
        for status in clients.errands.statuses(job) if job else ():
            state = status["state"]
            if state == "done":
                self.allowed = [seed]
            elif state == "cancelled":
                self.allowed = self.allowed[:-1]
            if state == "publishing" and is_unwanted:
                clients.insist("aside", errands.USERS[0], "POST", f"jobs/{job}/cancel")
            if state not in ("queued", "running"):
                about = {"of": job, "state": state, "reason": status["reason"], "allowed": self.allowed}
                clients.wire.write("reissued series", clients.wire.now(), files=self.files(), **about)
        clients.stopping.wait(1)


def a_detached_series_appears_in_one_commit(record: Record, reference: Reference) -> Breaches:
    """Promises 424 to 426 and 454. Each file is always whole, and once the job has ended all are of one edition."""
    for entry in record.of("reissue"):
        if has_failed(entry):
            yield "a detached series was not taken", entry
    for entry in record.of("reissued series"):
        editions = [{} if it is None else series.alone(reference.program, it, "series")[1] for it in entry["allowed"]]
        if entry["state"] == "failed":
            yield "a detached series failed", entry
        elif any(entry["files"].get(name) not in [files.get(name) for files in editions] for name in NAMES):
            yield f"a series that is {entry['state']} shows a map of the wrong edition", entry


def some_series_was_reissued(record: Record, _: object) -> Breaches:
    if not any(entry["state"] == "done" for entry in record.of("reissued series")):
        yield ("no detached series was published",)


ALWAYS = (a_detached_series_appears_in_one_commit, some_series_was_reissued)

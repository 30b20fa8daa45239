"""The jobs that clients submit, and what one undisturbed process answers for each."""
import functools
import json
import os
import random
import struct
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from . import maps, models
from .digests import fingerprint

# For each goal its sources, and by how much each is narrower than a mosaic that is labeled, so that all cost about the same.
SOURCES = {
    "label": {"mosaic": 1, "arrays": 1, "zarr": 1, "weighted": 2, "parcels": 3, "uai": 5, "tightened": 10, "chunks": 3},
    "marginals": {"mosaic": 6, "arrays": 3, "parcels": 7, "uai": 8, "chunks": 7},
    "learn": {"scenes": 2, "annotated": 2, "warm": 3, "parcels": 4, "chunks": 4},
}


class Work(NamedTuple):
    """A graph has `height` x `width` variables, in tiles of `tile` squared."""

    goal: str
    source: str
    seed: int
    height: int
    width: int
    tile: int
    rounds: int

    def form(self):
        return "graph" if self.source in models.GRAPHS else "grid"

    def has_windows(self):
        return (self.goal, self.form()) == ("label", "grid")

    def ways(self):
        """How it can reach the nodes. A UAI file is cut by its client, which uploads the pieces."""
        return ("named",) if self.source in models.NAMED else ("uploaded",) if self.source in models.UAI else ("uploaded", "shared")

    def kind(self, way):
        return f"{self.goal} {self.form()} {way}"

    def reading(self, model):
        weights = {"weights": f"{model}/weights.json"}
        return {"zarr": {"scores": "logits"}, "weighted": weights, "warm": weights}.get(self.source, {})

    def config(self):
        tile = {} if self.source == "chunks" else {"tile": self.tile ** (2 if self.form() == "graph" else 1)}
        temperature = {"mosaic": 50, "uai": 1}.get(self.source, 20)
        learning = {"labels": models.LABELS} | ({}, {"lag": 4}, {"lag": 12})[self.seed % 3]
        own = {"label": {"patience": self.rounds}, "marginals": {"temperature": temperature}, "learn": learning}
        return {"tolerance": 0, "max_rounds": self.rounds, **tile, **own[self.goal]}

    def options(self, model, through=None):
        flags = self.reading(model) | self.config() | {"max_rounds": through or self.rounds}
        return [f"--{key.replace('_', '-')}={value}" for key, value in flags.items()] + ["--tighten"] * (self.source == "tightened")

    def output(self, folder):
        return Path(folder, "answer.json" if self.goal == "learn" else "answer.npy")

    def model(self, folder, program):
        """Its name for the program. Files are written into `folder` unless they are there, alike to the date on any machine."""
        if self.source in models.NAMED:
            return models.NAMED[self.source](self)
        path = Path(folder, "-".join(map(str, self)) + f".{'uai' if self.source in models.UAI else self.source}").absolute()
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            models.WRITTEN[self.source](self, path, program)
            for file in (path, *path.rglob("*")):
                os.utime(file, (10**9, 10**9))
        return str(path)


def catalogue(seed, side, program, count=6):
    """For each goal and source, jobs of up to `side` pixels each way. `count` mosaics are labeled, and fewer of the rest."""
    works = []
    for goal, sources in SOURCES.items():
        for source, narrower in sources.items():
            draw, most = random.Random(f"{seed} {goal} {source}").randint, max(side // narrower, 12)
            variants = {("label", "mosaic"): count, ("label", "arrays"): (count + 1) // 2}.get((goal, source), (count + 2) // 3)
            # A round of a graph's marginals takes a tenth of a second however small it is.
            longest = 8 if goal == "marginals" and source in models.GRAPHS else 30
            for variant in range(1, variants + 1):
                extent = draw(most // 2, most), draw(most // 2, most), max(draw(most // 8, most // 4), 4)
                work = Work(goal, source, draw(1, 10**6), *extent, 2 + longest * variant // variants)
                # With one class there is nothing to learn, and the job is rightly refused.
                while (goal, work.form()) == ("learn", "graph") and len(models.annotated_classes(work, program)) < 2:
                    work = work._replace(seed=draw(1, 10**6))
                works.append(work)
    # A graph of one tile that is too wide to be solved exactly, whose marginals gain momentum from round 16.
    return works + [Work("marginals", "uai", seed, 14, 14, 14, 24)] * (count >= 6)


def strips(seed):
    """Jobs whose maps have several chunks or pieces, and take about as long to publish as to solve."""
    return [Work("label", "mosaic", seed + variant, 12, 2100, 256, 2) for variant in range(7)]


def read_answer(path):
    """The labels, beliefs or weights in a file, without what says where they came from."""
    data = Path(path).read_bytes()
    if Path(path).suffix == ".json":
        return json.dumps({key: value for key, value in json.loads(data).items() if key != "made_from"}).encode()
    return data[10 + struct.unpack_from("<H", data, 8)[0] :]


def read_file(path, model):
    """The whole file, but for the path of the model, which weights name."""
    return Path(path).read_bytes().replace(model.encode(), b"")


class Run(NamedTuple):
    rounds: dict
    done: dict
    answer: bytes
    file: str


class Reference:
    """One process, one thread, no faults."""

    def __init__(self, program):
        self.program = program
        self.run = functools.cache(self.run)
        self.maps = functools.cache(self.maps)

    def run(self, work, through):
        with tempfile.TemporaryDirectory() as scratch:
            model, output = work.model(scratch, self.program), work.output(scratch)
            command = [self.program, work.goal, model, *work.options(model, through), "--threads=1", "--json", "-o", output]
            events = [json.loads(line) for line in subprocess.run(command, capture_output=True, check=True).stdout.splitlines()]
            rounds = {event["round"]: event for event in events if event["event"] == "round"}
            return Run(rounds, events[-1], read_answer(output), fingerprint(read_file(output, model)))

    def maps(self, work, ending):
        """For each layer, what a reader sees of the file that one process writes."""
        with tempfile.TemporaryDirectory() as scratch:
            model = work.model(scratch, self.program)
            labels, confidence = (Path(scratch, layer + ending) for layer in maps.LAYERS)
            command = [self.program, work.goal, model, *work.options(model), "--threads=1", "-o", labels, "--confidence", confidence]
            subprocess.run(command, capture_output=True, check=True)
            readings = dict(zip(maps.LAYERS, map(maps.read_once, (labels, confidence))))
        assert all(reading and "broken" not in reading for reading in readings.values()), readings
        return readings

    def whole(self, work):
        return self.run(work, work.rounds)

    def rounds(self, work):
        return self.whole(work).rounds

    def result_round(self, work):
        done = self.whole(work).done
        return done.get("best_round", done["round"])

    def answer(self, work, number, window=None):
        """The fingerprint of a round's answer, or of a window of it. None if one process that stops there gives another round's."""
        run = self.run(work, work.rounds if number == self.result_round(work) else number)
        if run.done["digest"] != self.rounds(work).get(number, {}).get("digest"):
            return None
        if window is None:
            return fingerprint(run.answer)
        top, left, height, width = window
        return fingerprint(b"".join(run.answer[y * work.width + left :][:width] for y in range(top, top + height)))

    def fetchable(self, work, saved):
        """The rounds that a fetch may give once round `saved` has been seen. 0 stands for "nothing yet"."""
        rounds = self.rounds(work)
        past = [report for number, report in rounds.items() if number <= saved]
        if saved >= len(rounds):
            return {self.result_round(work)}
        if work.goal == "label" and (scores := [report["score"] for report in past if report["score"] is not None]):
            return {number for number, report in rounds.items() if report["score"] is not None and report["score"] >= max(scores)}
        if work.goal == "marginals" and (kept := [report["round"] for report in past if "digest" in report]):
            return {number for number in rounds if number >= kept[-1]}
        if work.goal == "learn" and past:
            least = min(report["objective"] for report in past)
            return {self.result_round(work), *(number for number, report in rounds.items() if report["objective"] <= least)}
        return {0, *rounds}

"""Scripts that are drawn at random, with repeats, kills and rivals. SEAMLINE_TEST_BATCHES gives more of them.

A step changes the maps once, however often and whenever it is run, and no writer replaces one that began after it."""

import itertools
import os
import random
import subprocess
import time

import pytest

import jobs
import writers
from scripts import YEARS, Team, complete, held_up

BATCHES = int(os.environ.get("SEAMLINE_TEST_BATCHES", 1))
STEPS = [
    "afresh",
    "update",
    "afresh",
    "update",
    "update",
    "restore",
    "unkeyed update",
    "unkeyed afresh",
    "fetch",
    "rival",
]


class Script:
    def __init__(self, team, cluster):
        self.team, self.cluster, self.numbers = team, cluster, itertools.count()
        self.years, self.has_been_updated = YEARS[:2], False
        # The steps that can be repeated, and whether they must then succeed.
        self.steps = []
        self.take("afresh")

    def identity(self):
        number = next(self.numbers)
        if not self.cluster:
            return "--state", self.team.work / f"state{number}"
        return "--cluster", self.cluster.folder, "--key", f"step{number}"

    def door(self):
        return random.choice([(), (), ("--detach",), ("--upload",)]) if self.cluster else ()

    def state(self):
        return self.team.state(self.years)

    def take(self, kind):
        team, is_update = self.team, kind.endswith("update")
        if kind == "restore":
            return self.restore()
        if kind == "rival":
            return self.meet_a_rival()
        before = self.state() if self.steps else {}
        if self.steps and not is_update:
            self.years = YEARS
        model = *team.model(self.years), *team.correct()
        if kind == "fetch":
            words = self.fetch_of(model)
        elif kind.startswith("unkeyed"):
            words = *model, *["--update"] * is_update, "-o", team.out
        else:
            words = *model, *["--update"] * is_update, "-o", team.out, *self.identity(), *self.door()
            if random.random() < 0.4:
                kill_soon(words)
        ran = complete(words)
        assert ran.returncode == 0 and team.is_corrected(self.years), (words, ran.stderr)
        versions = {name: version for name, (version, _) in self.state().items()}
        assert versions == {name: before.get(name, [0])[0] + 1 for name in versions}, words
        if kind in ("afresh", "update"):
            self.steps.append([words, True])
        self.has_been_updated = is_update

    def fetch_of(self, model):
        identity = self.identity()
        jobs.output_of(complete((*model, *identity, "-o", self.team.work / "aside" / self.team.name)))
        job = (identity[-1], *identity[:2]) if self.cluster else identity
        return "fetch", *job, "-o", self.team.out

    def restore(self):
        """Takes back the last update. A step whose result is thus undone may refuse to be repeated."""
        if self.has_been_updated:
            name = self.team.names(self.years)[0]
            jobs.succeed("versions", f"{self.team.folder}/{name}", "--restore", self.state()[name][0] - 1)
            self.steps[-1][1], self.has_been_updated = False, False

    def meet_a_rival(self):
        if not self.cluster:
            return
        model = self.team.model(self.years)
        label = *model, "-o", self.team.out
        for words in (*self.fetch_of(model), "--overwrite"), (*label, *self.identity(), "--detach"):
            with held_up(self.cluster, words):
                jobs.succeed(*label, *self.team.correct())
                expected = self.state()
            assert self.state() == expected, words
        self.has_been_updated = False

    def repeat(self, steps):
        expected = self.state()
        for words, must_succeed in steps:
            ran = complete(words)
            assert ran.returncode in (0, 0 if must_succeed else 2), (words, ran.stderr)
        assert self.state() == expected, steps


def kill_soon(words):
    with writers.started(jobs.command(*words), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        time.sleep(random.uniform(0, 0.3))


@pytest.mark.parametrize("batch", range(BATCHES))
@pytest.mark.parametrize("place", ["disk", "store"])
@pytest.mark.parametrize("way", ["alone", "cluster"])
def test_no_repeat_and_no_earlier_writer_changes_a_map(up, tmp_path, monkeypatch, request, way, place, batch):
    name = "{date}" if (place == "disk") == (batch % 2 == 0) else "map"
    store = request.getfixturevalue("real_s3") if place == "store" else None
    for variable, value in store.env().items() if store else ():
        monkeypatch.setenv(variable, value)
    for folder in "maps", "aside":
        (tmp_path / folder).mkdir()
    team = Team(tmp_path, store.url if store else tmp_path / "maps", f"{name}.{random.choice(['tif', 'vrt'])}", store)
    script = Script(team, up(1, "--allow-write", team.folder) if way == "cluster" else None)
    for kind in random.sample(STEPS, len(STEPS)):
        script.take(kind)
        script.repeat([random.choice(script.steps)])
    script.repeat(script.steps)

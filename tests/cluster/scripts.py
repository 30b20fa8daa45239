"""A team's script of steps that label and correct one map or one series, and the ways to disturb a step."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import numpy as np

import jobs
import rasters
import rig
import writers

SIDE, CLASSES, PATCH = 64, 4, 8
YEARS = 2022, 2023, 2024


class Team:
    """Its scores, its corrections so far, and its outputs in `folder`, which is a path or the URL of a `store`."""

    def __init__(self, work, folder, name, store=None):
        self.work, self.folder, self.name, self.store = work, folder, name, store
        self.out, self.corrections = f"{folder}/{name}", 0
        for year in YEARS:
            scores = np.random.default_rng(year).normal(size=(CLASSES, SIDE, SIDE))
            rasters.write(work / f"{year}.tif", scores.astype(np.float32))

    def model(self, years):
        inputs = [self.work / f"{year}.tif" for year in (years if "{date}" in self.name else years[-1:])]
        return "label", *inputs, *rasters.LOGITS, "--tile", 32

    def names(self, years):
        return sorted({self.name.replace("{date}", str(year)) for year in years})

    def correct(self):
        """The flag with all corrections so far, and one more."""
        self.corrections += 1
        return "--pins", rasters.write(self.work / f"pins{self.corrections}.tif", pins(self.corrections))

    def maps(self, years):
        folder = self.store.download(self.work / "copy") if self.store else self.folder
        return {name: Path(folder, name) for name in self.names(years)}

    def is_corrected(self, years):
        wanted = pins(self.corrections)
        return all((rasters.read(path).squeeze() == wanted)[wanted != 255].all() for path in self.maps(years).values())

    def state(self, years):
        """Each map's version and labels."""
        last_record = lambda path: json.loads(
            max((path.parent / ".seamline" / path.name / "log").glob("*.json")).read_text()
        )
        version = lambda path: last_record(path)["state"]["current"]["number"]
        return {name: (version(path), rasters.read(path).tobytes()) for name, path in self.maps(years).items()}


def pins(count):
    pinned = np.full((SIDE, SIDE), 255, np.uint8)
    for number in range(count):
        top, left = (PATCH * it for it in divmod(number, SIDE // PATCH))
        pinned[top : top + PATCH, left : left + PATCH] = number % CLASSES
    return pinned


def complete(words):
    """Runs a command, and waits for the job that it leaves to the cluster."""
    ran = jobs.run(*words)
    if "--detach" in words and ran.returncode == 0:
        return jobs.run("watch", ran.stdout.strip(), "--cluster", words[words.index("--cluster") + 1])
    return ran


def has_called(process, cluster):
    """Whether it has a connection to a node, or has given up."""
    ports = {int(address.rsplit(":", 1)[1]) for address in cluster.addresses()}
    with contextlib.suppress(OSError), open(f"/proc/{process.pid}/net/tcp") as table:
        rows = [line.split() for line in table][1:]
        connections = {f"socket:[{row[9]}]" for row in rows if int(row[2].split(":")[1], 16) in ports}
        if any(os.readlink(fd.path) in connections for fd in os.scandir(f"/proc/{process.pid}/fd")):
            return True
    return process.poll() is not None


@contextlib.contextmanager
def held_up(cluster, words, env=None):
    """A command has begun before the block, gets no answer from the cluster until after it, and then ends with its job."""
    with contextlib.ExitStack() as stack:
        with cluster.held():
            options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": os.environ | (env or {})}
            process = stack.enter_context(writers.started(jobs.command(*words), rig.HANG_SECONDS, **options))
            rig.until(lambda: has_called(process, cluster), "its first request")
            process.send_signal(signal.SIGSTOP)
        yield process
        process.send_signal(signal.SIGCONT)
        job = process.communicate()[0].strip()
    if "--detach" in words and process.returncode == 0:
        jobs.run("watch", job, "--cluster", cluster.folder)

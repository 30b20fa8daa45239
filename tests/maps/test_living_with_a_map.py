"""Generated histories of what people do to a nightly map between its runs. They know only the program and GDAL."""

import json
import random
import shutil
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
import rasterio
import rasterio.shutil

import jobs
from specimens import logits_of, run, write

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]


def pixels(path):
    with rasterio.open(path) as file:
        return file.read(1).tobytes()


def contents(path):
    return {file.read_bytes() for file in (path, *path.rglob("*")) if file.is_file()}


def remove(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


class History:
    """`handmade` are the contents of files that nobody could make again, and `backups` the pixels of copied maps."""

    def __init__(self, ending, seed):
        self.draw, self.out, self.night = random.Random(seed), Path(f"maps/map{ending}"), 0
        self.handmade, self.backups, self.seconds = set(), {}, 0.1
        self.out.parent.mkdir()

    def shown(self):
        return pixels(self.out) if self.out.exists() else None

    def new_scores(self):
        self.night += 1
        truth = np.random.default_rng(self.night).integers(0, 5, (8, 1100), np.uint8)
        write("scores.tif", logits_of(truth))
        return truth.tobytes(), [
            "label",
            "scores.tif",
            "--scores=logits",
            "--smoothing=0",
            "--overwrite",
            "-o",
            self.out,
        ]

    def versions(self):
        done = run("versions", self.out, "--json")
        assert done.returncode == 0, done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]

    def publish(self):
        mode, (labels, words), began = (
            self.out.exists() and self.out.stat().st_mode,
            self.new_scores(),
            time.monotonic(),
        )
        done = run(*words)
        self.seconds = time.monotonic() - began
        assert done.returncode == 0, done.stderr
        assert self.shown() == labels and mode in (False, self.out.stat().st_mode)

    def publish_and_undo(self):
        self.versions()
        before = self.shown()
        self.publish()
        done = run("versions", self.out, restore=int(self.versions()[-1]["version"]) - 1)
        assert done.returncode == 0, done.stderr
        assert self.shown() == before

    def kill_a_run(self):
        before, (labels, words) = self.shown(), self.new_scores()
        with subprocess.Popen([jobs.binary(), *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as child:
            time.sleep(self.draw.uniform(0.3, 1) * self.seconds)
            child.kill()
        assert self.shown() in (before, labels)
        self.versions()
        assert self.shown() in (before, labels)

    def edit(self):
        before = contents(self.out.parent)
        with rasterio.open(self.out) as file:
            target = file.files[-1] if self.out.suffix == ".vrt" else self.out
        if self.out.suffix == ".vrt" and (self.backups or ".pieces" not in target):
            self.out.write_text(f"{self.out.read_text()}<!-- checked {self.draw.random()} -->\n")
            target = self.out
        else:
            with rasterio.open(target, "r+", ignore_cog_layout_break=True) as file:
                file.write(np.uint8([self.draw.choices(range(5), k=20)]), 1, window=((0, 1), (0, 20)))
        self.handmade |= contents(Path(target)) - before

    def put_another_raster_there(self):
        remove(self.out)
        source = write(
            f"photograph-{self.draw.random()}.tif", np.frombuffer(self.new_scores()[0], np.uint8).reshape(8, -1)
        )
        rasterio.shutil.copy(
            source, self.out, driver={".tif": "GTiff", ".vrt": "VRT", ".zarr": "Zarr"}[self.out.suffix]
        )
        self.handmade |= contents(self.out)

    def back_up(self, *command):
        name = f"backup-{len(self.backups)}{self.out.suffix}"
        self.backups[name] = self.shown()
        subprocess.run([*command, self.out, self.out.with_name(name)], check=True)

    def copy(self):
        self.back_up("cp", "-r")

    def rename(self):
        self.back_up("mv")

    def put_a_backup_back(self):
        if self.backups:
            remove(self.out)
            subprocess.run(["cp", "-r", self.out.with_name(self.draw.choice(list(self.backups))), self.out], check=True)

    def delete(self):
        remove(self.out)

    def delete_the_hidden_folder(self):
        remove(self.out.with_name(".seamline"))

    def make_private(self):
        self.out.chmod(self.out.stat().st_mode & 0o700)

    def move_to_another_disk(self):
        folder = shutil.copytree(self.out.parent, Path(f"maps-{self.draw.random()}"), copy_function=shutil.copy)
        shutil.rmtree(self.out.parent)
        self.out = folder / self.out.name


RUNS = [History.publish] * 8 + [History.publish_and_undo, History.kill_a_run] * 2
HABITS = [
    History.edit, History.edit, History.put_another_raster_there, History.copy, History.rename, History.put_a_backup_back,
    History.delete, History.delete_the_hidden_folder, History.make_private, History.move_to_another_disk,
]  # fmt: skip


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("ending", [".tif", ".vrt", ".zarr"])
def test_no_run_destroys_an_edit_a_foreign_file_or_a_backup(ending, seed):
    history = History(ending, seed)
    for _ in range(30):
        step = history.draw.choice(RUNS + HABITS) if history.out.exists() else History.publish
        print(step.__name__)
        step(history)
        there = contents(history.out.parent)
        assert step in HABITS or history.handmade <= there, "a file that somebody made is gone"
        history.handmade &= there
        assert all(pixels(history.out.with_name(name)) == shown for name, shown in history.backups.items())

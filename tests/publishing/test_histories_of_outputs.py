"""Seeded histories of what people do with an output. After each step nothing of theirs is lost, no right has widened, and
readers get one whole version."""

import itertools
import random
import re
import subprocess

import pytest

import jobs
from bucket import as_seaweedfs
from outputs import StoredFolder, nights_shown, write_number
from writers import holds, needs_strace, traced

pytestmark = [pytest.mark.filterwarnings("ignore"), needs_strace]
MAPS, STEPS = ["map.tif", "map.vrt", "map.zarr"], 30


class History:
    def __init__(self, folder, name, nights):
        self.folder, self.name, self.nights = folder, name, nights
        self.is_stored = isinstance(folder, StoredFolder)
        # Each edit has a mark of its own. Some are of an index or a copy, which must go on showing a night.
        self.marks, self.copies, self.masked = set(), {}, {}
        self.is_private = self.is_unfinished = False
        self.night = None

    def mark(self):
        """White space, which all readers pass over."""
        self.marks.add(mark := b"\r\r" + bytes(random.choices(b" \n", k=48)) + b"\r\r")
        return mark

    def publish(self):
        self.folder.publish(self.name, night := random.choice(self.nights))
        self.night, self.is_unfinished = night.name, False

    def kill(self):
        command = *random.choice(self.nights).command, "-o", self.folder.url(self.name)
        if self.is_stored:
            self.folder.kill_at(write_number(random.randrange(60 if "zarr" in self.name else 22)), *command)
        else:
            step = random.randint(1, 22 if "zarr" in self.name else 12)
            subprocess.run(traced("renameat2", f"signal=KILL:when={step}", *command), capture_output=True)
        self.night, self.is_unfinished = None, True

    def edit(self):
        file = self.name + "/x/.zattrs" * self.name.endswith(".zarr")
        self.folder.write(file, self.folder.files()[file] + self.mark())

    def add_a_mask(self):
        if night := self.shown()[0]:
            self.folder.write(
                f"{self.name}.msk", mark := self.folder.files().get(f"{self.name}.msk", b"") + self.mark()
            )
            self.masked[mark] = night

    def add_a_mask_to_a_piece(self):
        files = self.folder.files()
        for piece in re.findall(r"map.vrt.pieces/[^<]*", files.get("map.vrt", b"").decode()):
            self.folder.write(f"{piece}.msk", files.get(f"{piece}.msk", b"") + self.mark())

    def copy(self, is_moved=False):
        if self.name.endswith(".zarr") and self.is_unfinished:
            return
        copy, night = f"copy{len(self.copies)}-{self.name}", self.shown()[0]
        for file, content in self.folder.files().items():
            if file.split("/")[0] == self.name:
                self.folder.write(file.replace(self.name, copy, 1), content)
                if is_moved:
                    self.folder.remove(file)
        self.copies[copy] = next(it for it in self.nights if it.name == night)

    def rename(self):
        self.copy(is_moved=True)
        self.is_private = False
        self.publish()

    def make_private(self):
        if not self.is_stored:
            (self.folder.path / self.name).chmod(0o700)
            self.is_private = True

    def restore(self):
        """The person then removes the spare copy."""
        kept = [it for it in self.folder.versions(self.name) if it["kept"] in ("previous", "set_aside")]
        self.night, self.is_unfinished = None, False
        if kept := [it for it in kept if it["version"].isdigit()]:
            version = random.choice(kept)
            jobs.output_of(self.folder.restore(self.name, version["version"]))
            for file in self.folder.files():
                if self.folder.url(file).startswith(version["path"]):
                    self.folder.remove(file)

    def shown(self):
        return nights_shown(self.folder.now() / self.name, self.nights, is_cut_short=True)

    def check(self):
        files, shown, now = self.folder.files(), set(self.shown()), self.folder.now()
        assert all(any(mark in content for content in files.values()) for mark in self.marks), "an edit is lost"
        assert all(holds(now / copy, night.labels) for copy, night in self.copies.items()), "a copy is broken"
        assert not self.is_private or (now / self.name).stat().st_mode & 0o077 == 0
        assert all(shown), "a reader gets no map"
        if not self.is_unfinished:
            [night] = shown
            assert night and self.night in (None, night)
            assert self.masked.get(files.get(f"{self.name}.msk"), night) == night, "it has another map's mask"


@pytest.mark.parametrize(
    "folder, name", [*itertools.product(["disk", "store"], MAPS), ("disk", "map.npy")], indirect=["folder"]
)
def test_no_history_loses_an_edit_widens_a_right_or_shows_a_mixture(folder, nights, name):
    if isinstance(folder, StoredFolder):
        folder.bucket.meddle = as_seaweedfs
    history = History(folder, name, nights)
    steps = [history.edit, history.add_a_mask, history.add_a_mask_to_a_piece, history.copy, history.rename]
    steps += [history.make_private, *[history.restore] * 2, *[history.publish, history.kill] * 4]
    for step in [history.publish, *random.choices(steps, k=STEPS), history.publish, history.publish]:
        print(step.__name__)
        step()
        history.check()

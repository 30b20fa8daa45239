"""First runs and updates of `predict` that overlap, are paused in the middle of a write, and are killed."""

import random
import threading

import numpy as np
import pytest

import rasters
import seamline
from seamline import _native, _shards
from test_predict_updates import READ, Network, changed, values

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

# An image has 2 x 4 windows, in two shards.
GRID = {"window": 8, "halo": 0, "version": 1, "workers": 1, "threads": 1}
FIRST = rasters.speckled(3, 16, 32)[1]
IMAGES = [FIRST, changed(np.s_[:], np.s_[:20], FIRST), changed(np.s_[:8], np.s_[10:], FIRST)]
PAUSES = [
    ("put_chunk", ""),
    ("remove", "0/"),
    *(("put", name) for name in ("/c/", "/stamps/", "/updates/", "s/predict")),
]
RealFolder, local = _native.Folder, threading.local()


class Killed(BaseException):
    pass


class Run(threading.Thread):
    """A call whose writes wait for their turns. One that waits has been sent, so it may arrive after any other."""

    def __init__(self, image, store, **how):
        super().__init__(daemon=True)
        self.call = lambda: seamline.predict(Network(), image, store, **GRID | how)
        self.turn, self.allowed, self.waiting = threading.Condition(), 0, []
        self.has_ended, self.is_killed, self.error = False, False, None
        self.start()

    def run(self):
        local.run = self
        try:
            self.call()
        except BaseException as error:
            self.error = error
        with self.turn:
            self.has_ended = True
            self.turn.notify_all()

    def write(self, kind, name, action):
        with self.turn:
            if self.is_killed:
                raise Killed
            self.waiting.append((kind, name))
            self.turn.notify_all()
            self.turn.wait_for(lambda: self.allowed)
            self.allowed -= 1
            self.waiting.remove((kind, name))
            try:
                return action()
            finally:
                self.turn.notify_all()

    def advance(self, writes):
        """Until it has made so many and waits for the next, or has ended."""
        with self.turn:
            self.allowed = writes
            self.turn.notify_all()
            assert self.turn.wait_for(lambda: self.has_ended or (self.waiting and not self.allowed), timeout=600)
        return self

    def advance_to(self, kind, part_of_name):
        """Until it waits for such a write, or has ended."""
        while not any(own == kind and part_of_name in name for own, name in self.advance(0).waiting):
            if self.advance(1).has_ended:
                break
        return self

    def kill_if_it_stores_values(self):
        """Those still arrive. A removal or the array's metadata that did so would show the open bug below."""
        with self.turn:
            are_values = [kind == "put_chunk" or (kind == "put" and "/c/" in name) for kind, name in self.waiting]
            self.is_killed |= bool(are_values) and all(are_values)

    def end(self):
        self.advance(10**6)
        assert self.error is None or isinstance(self.error, seamline.Error | Killed), self.error
        return self.error is None


class Folder:
    def __init__(self, name):
        self.folder, self.run = RealFolder(name), getattr(local, "run", None)

    def __getattr__(self, method):
        own = getattr(self.folder, method)
        if method not in ("put", "put_chunk", "remove") or not self.run:
            return own
        return lambda file, *rest, **how: self.run.write(
            method, f"{self.folder.name}/{file}", lambda: own(file, *rest, **how)
        )


@pytest.fixture(autouse=True)
def writes_take_turns(monkeypatch):
    monkeypatch.setattr(_native, "Folder", Folder)
    monkeypatch.setattr(_shards, "SHARD_WINDOWS", 2)


def opens(store):
    folder = RealFolder(f"{store}/probabilities")
    return folder.has(".zarray") or folder.has("zarr.json")


def digest(store):
    """`label` refuses a store that lacks a chunk."""
    return seamline.label(store, threads=1, **READ).digest


@pytest.fixture
def fresh():
    stores = [seamline.predict(Network(), image, f"fresh{at}.zarr", **GRID) for at, image in enumerate(IMAGES)]
    return [digest(store) for store in stores]


@pytest.mark.parametrize("shards", [False, True])
@pytest.mark.parametrize("where", ["disk", "s3"])
def test_whatever_opens_is_of_one_image_and_one_more_call_finishes_it(where, shards, fresh, request, monkeypatch):
    folder = "."
    if where == "s3":
        folder = (bucket := request.getfixturevalue("real_s3")).url
        for name, value in bucket.env().items():
            monkeypatch.setenv(name, value)
    for history in range(20 if where == "disk" else 5):
        store, runs = f"{folder}/{history}.zarr", []
        if random.random() < 0.5:
            seamline.predict(Network(), FIRST, store, shards=shards, **GRID)
        for image in random.choices(IMAGES, k=random.randint(2, 3)):
            runs.append(Run(image, store, shards=shards, update=random.random() < 0.9))
            runs[-1].advance_to(*random.choice(PAUSES)).advance(random.choice([0, 0, 1, 3]))
            run = random.choice(runs).advance_to(*random.choice(PAUSES))
            if random.random() < 0.3:
                run.kill_if_it_stores_values()
        for run in runs if random.random() < 0.7 else reversed(runs):
            run.end()
        assert not opens(store) or digest(store) in fresh, history
        last = random.randrange(len(IMAGES))
        seamline.predict(Network(), IMAGES[last], store, update=True, **GRID)
        assert digest(store) == fresh[last], history


def test_an_update_keeps_no_shard_that_an_overtaken_run_packs_late(fresh):
    first = Run(FIRST, "p.zarr", shards=True).advance_to("put", "/c/")
    update = Run(IMAGES[1], "p.zarr", update=True).advance_to("put", "/stamps/")
    assert not first.end() and update.end() and digest("p.zarr") == fresh[1]


def test_an_update_replaces_a_window_that_an_overtaken_one_stores_late(fresh):
    seamline.predict(Network(), FIRST, "p.zarr", **GRID)
    earlier = Run(IMAGES[1], "p.zarr", update=True).advance_to("put_chunk", "")
    later = Run(IMAGES[2], "p.zarr", update=True).advance_to("put_chunk", "")
    assert not earlier.end() and later.end() and digest("p.zarr") == fresh[2]


@pytest.mark.parametrize("shards", [False, True])
def test_a_run_that_is_overtaken_as_it_finishes_leaves_no_open_store_with_gaps(shards):
    first = Run(FIRST, "p.zarr", shards=shards).advance_to("put", "probabilities/predict.json")
    update = Run(IMAGES[1], "p.zarr", update=True).advance_to("put_chunk", "")
    assert not first.end() and not opens("p.zarr") and update.end()


def after_a_late_removal(is_killed):
    seamline.predict(Network(), FIRST, "p.zarr", **GRID)
    earlier = Run(IMAGES[1], "p.zarr", update=True).advance_to("remove", "0/0/0")
    seamline.predict(Network(), IMAGES[2], "p.zarr", update=True, **GRID)
    earlier.is_killed = is_killed
    assert not earlier.end()
    with pytest.raises(seamline.BadInput):
        digest("p.zarr")


def test_an_update_that_removes_windows_late_closes_the_store():
    after_a_late_removal(is_killed=False)
    assert not opens("p.zarr")


@pytest.mark.known_bug("CL3", fails_with="opens with gaps")
def test_a_removal_that_arrives_after_its_senders_death_leaves_no_open_store_with_gaps():
    after_a_late_removal(is_killed=True)
    assert not opens("p.zarr"), "it opens with gaps"


def test_a_killed_update_keeps_most_of_its_windows():
    image = rasters.speckled(3, 96, 128)[1]
    seamline.predict(Network(), image, "p.zarr", **GRID)
    killed = Run(image[::-1], "p.zarr", update=True).advance_to("put_chunk", "/0/10/")
    killed.is_killed = True
    assert not killed.end()
    seamline.predict(network := Network(), image[::-1], "p.zarr", update=True, **GRID)
    assert len(network.calls) < 80, "32 of 192 windows were left"


@pytest.mark.parametrize("shards", [False, True])
def test_an_update_declares_the_holes_of_its_image(shards):
    image = np.int16(10 * FIRST)
    seamline.predict(Network(), rasters.write("image.tif", image), "p.zarr", shards=shards, **GRID)
    image[:, :3] = -999
    rasters.write("image.tif", image, nodata=-999)
    updated = seamline.predict(Network(), "image.tif", "p.zarr", update=True, **GRID)
    assert _native.Reader(updated).has_holes and not values("p.zarr")[:, :3].any()
    with pytest.raises(seamline.BadInput, match="lies elsewhere"):
        seamline.predict(Network(), rasters.write("other.tif", image, crs="EPSG:3035"), "p.zarr", update=True, **GRID)

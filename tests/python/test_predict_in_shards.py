"""`predict` in shards. The reference is always a fresh store without them."""

import os
import random
import signal
from pathlib import Path

import numpy as np
import pytest
import xarray
import zarr
from scipy import ndimage

import rasters
import seamline
from seamline import _native, _predictions
from test_predict_updates import IMAGE, READ, Network, changed, county, values

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

# The image has 10 x 12 such windows, in 2 x 2 shards.
GRID = {"window": 16, "halo": 4, "version": 1}


def assert_is_of(image, name="p.zarr", **how):
    fresh = f"fresh-{random.getrandbits(64)}.zarr"
    seamline.predict(Network(), image, fresh, **GRID, **how)
    assert seamline.label(name, **READ).digest == seamline.label(fresh, **READ).digest
    if "://" not in name:
        assert (values(name) == values(fresh)).all()
        assert zarr.open(f"{name}/probabilities").shards == (len(IMAGE), 128, 128)
        assert not [path for path in Path(name, "windows").rglob("[0-9]*") if path.is_file()]
    return fresh


def test_a_large_image_is_stored_in_shards_that_xarray_opens_and_places(monkeypatch):
    holed = IMAGE.copy()
    holed[:, 20:50, 100:140] = np.nan
    image = rasters.write("image.tif", holed)
    with monkeypatch.context() as patch:
        patch.setattr(_predictions, "UNSHARDED_PIXELS_MAX", IMAGE[0].size - 1)
        array = seamline.predict(Network(), image, "p.zarr", **GRID)
    fresh = assert_is_of(image)
    assert len(list(Path(array).glob("c/0/*/*"))) == 4
    xarray.testing.assert_identical(xarray.open_zarr("p.zarr").load(), xarray.open_zarr(fresh).load())
    assert _native.Reader(array).georeference == _native.Reader(image).georeference
    assert seamline.label(xarray.open_dataarray("p.zarr"), **READ).digest == seamline.label(fresh, **READ).digest

    seamline.predict(network := Network(), image, "p.zarr", **GRID)
    assert len(network.calls) == 1
    for name, shards in ("p.zarr", False), (fresh, True):
        with pytest.raises(seamline.BadInput, match="was begun with shards"):
            seamline.predict(Network(), image, name, shards=shards, **GRID)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(Network(sign=-1), image, "p.zarr", **GRID)


def test_an_update_makes_only_its_windows_and_replaces_only_their_shard():
    seamline.predict(Network(), IMAGE, "p.zarr", shards=True, **GRID)
    before = {path: path.stat().st_mtime_ns for path in Path("p.zarr").glob("probabilities/c/0/*/*")}
    seamline.predict(network := Network(), image := changed(40, 40), "p.zarr", update=True, **GRID)
    assert len(network.calls) == 2
    assert [str(path) for path, time in before.items() if path.stat().st_mtime_ns != time] == [
        "p.zarr/probabilities/c/0/0/0"
    ]
    assert_is_of(image)


def test_in_an_object_store(real_s3, monkeypatch):
    for name, value in real_s3.env().items():
        monkeypatch.setenv(name, value)
    store = f"{real_s3.url}/p.zarr"
    for image in (IMAGE[:, :40], changed(20, 130, IMAGE[:, :40])):
        seamline.predict(Network(), image, store, shards=True, update=True, **GRID)
        assert_is_of(image, store)
    assert not _native.Folder(store).names("windows")
    assert len(_native.Folder(store).names("probabilities/c")) == 2


def test_a_shard_that_is_lost_or_damaged_is_noticed_and_made_again():
    image = rasters.write("image.tif", IMAGE)
    how = {"aoi": county()} | GRID | {"window": 8}
    seamline.predict(Network(), image, "p.zarr", shards=True, **how)
    expected = seamline.label(seamline.predict(Network(), image, "fresh.zarr", **how), **READ).digest
    shards = sorted(Path("p.zarr").glob("probabilities/c/0/*/*"))
    assert 1 < len(shards) < 9 and seamline.label("p.zarr", **READ).digest == expected
    shards[0].write_bytes(shards[0].read_bytes()[1:])
    with pytest.raises(seamline.Failed, match="is damaged; remove it"):
        seamline.predict(Network(), image, "p.zarr", update=True, **how)
    shards[0].unlink()
    with pytest.raises(seamline.BadInput, match="lacks 1 of its chunks"):
        seamline.label("p.zarr", **READ)
    seamline.predict(Network(), image, "p.zarr", **how)
    assert seamline.label("p.zarr", **READ).digest == expected


def test_a_network_that_is_overtaken_by_another_does_not_pass_for_the_stores():
    def overtaken(window):
        if not os.path.exists("p.zarr"):
            seamline.predict(Network(), IMAGE, "p.zarr", shards=True, **GRID)
        return Network(sign=-1)(window)

    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(overtaken, IMAGE, "p.zarr", shards=True, workers=1, **GRID)
    seamline.predict(Network(), IMAGE, "fresh.zarr", **GRID)
    assert (values("p.zarr") == values("fresh.zarr")).all()


class Stopped(BaseException):
    pass


@pytest.mark.parametrize("seed", range(2))
def test_calls_that_are_stopped_at_any_write_are_finished_by_the_next(seed, monkeypatch):
    """Once a call has used up its writes, none of its threads gets another, as after a kill."""
    real, chance, writes = _native.Folder, random.Random(seed), iter(())

    class Folder:
        def __init__(self, name):
            self.folder = real(name)

        def __getattr__(self, name):
            if name in ("put", "put_chunk") and next(writes, None) is None:
                raise Stopped
            return getattr(self.folder, name)

        def remove(self, files):
            for file in files:
                if next(writes, None) is None:
                    raise Stopped
                self.folder.remove([file])

    small = IMAGE[:, :40, :]
    images, stops = [small, changed(slice(10, 30), slice(120, 135), small), changed(5, 5, small)], 0
    for number, image in enumerate(images):
        with monkeypatch.context() as patch:
            patch.setattr(_native, "Folder", Folder)
            # The middle image may be left half adopted, for the last to find.
            for attempt in range(1000):
                writes = iter(range(chance.randint(1, 15 + attempt)))
                try:
                    seamline.predict(Network(), image, "p.zarr", shards=True, update=number > 0, **GRID)
                    break
                except Stopped:
                    stops += 1
                    if number == 1 and seed % 2 and attempt == seed:
                        break
        if number != 1 or not seed % 2:
            assert_is_of(image)
    assert stops > 10


def test_on_ray_through_the_death_of_a_worker_and_an_update(cloud, tmp_path):
    cloud.cpus = 1
    cloud.up(2)
    (fuse := tmp_path / "fuse").touch()

    def network(window):
        if len(list(tmp_path.glob("p.zarr/windows/0/*/[0-9]*"))) >= 3:
            try:
                fuse.unlink()
                os.kill(os.getpid(), signal.SIGKILL)
            except FileNotFoundError:
                pass
        return ndimage.uniform_filter(window, (1, 5, 5))

    for given in (
        rasters.write("image.tif", IMAGE[:, :60]),
        rasters.write("new.tif", changed(np.s_[40:50], np.s_[:])[:, :60]),
    ):
        seamline.predict(network, given, "p.zarr", shards=True, update=True, ray=True, **GRID)
        assert_is_of(given)
    seamline.predict(network, IMAGE[:, :40], "of an array.zarr", shards=True, ray=True, **GRID)
    assert_is_of(IMAGE[:, :40], "of an array.zarr")
    assert not fuse.exists(), "no worker died"

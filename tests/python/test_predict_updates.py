"""`predict` on a changed image, and on a part of one. The reference is always a fresh store of the whole image."""

import subprocess
import sys
import threading
import time

import numpy as np
import pytest
import rasterio
import shapely
import xarray
import zarr
from scipy import ndimage

import corpus
import rasters
import seamline
from seamline import _native
from seamline._polygons import Canvas
from seamline._predictions import Predictions
from test_vector_inputs import box, draw

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

IMAGE = rasters.speckled(3, 150, 190)[1]
GRID, READ = dict(window=32, halo=4, version=1), dict(scores="probabilities", smoothing=1)


class Network:
    def __init__(self, fails_after=10**9, sign=1):
        self.calls, self.left, self.sign = [], iter(range(fails_after)), sign

    def __call__(self, window):
        self.calls.append(None)
        assert next(self.left, None) is not None
        return self.sign * ndimage.uniform_filter(window, (1, 5, 5))


def changed(rows, columns, image=IMAGE):
    image = image.copy()
    image[:, rows, columns] = image[::-1, rows, columns] + 1
    return image


def values(name):
    return zarr.open(f"{name}/probabilities")[:]


def assert_is_of(image, name="p.zarr"):
    fresh = f"fresh-{hash(image.tobytes())}.zarr"
    seamline.predict(Network(), image, fresh, **GRID)
    assert seamline.label(name, **READ).digest == seamline.label(fresh, **READ).digest
    assert "://" in name or (values(name) == values(fresh)).all()


@pytest.mark.parametrize("source", ["array", "file"])
@pytest.mark.parametrize(
    "edit, windows", [(np.s_[45, 45], 1), (np.s_[62, 45], 2), (np.s_[70:80, :], 6), (np.s_[:, :], 30)]
)
def test_only_the_windows_that_see_a_change_are_made_again(source, edit, windows):
    given = (lambda it: it) if source == "array" else lambda it: rasters.write("image.tif", it)
    seamline.predict(Network(), given(IMAGE), "p.zarr", **GRID)
    for image in (changed(*edit), IMAGE):
        name = given(image)
        with pytest.raises(seamline.BadInput, match="update=True"):
            seamline.predict(Network(), name, "p.zarr", **GRID)
        seamline.predict(network := Network(), name, "p.zarr", update=True, **GRID)
        assert len(network.calls) == windows + 1
        assert_is_of(image)


def test_an_update_in_an_object_store(real_s3, monkeypatch):
    for name, value in real_s3.env().items():
        monkeypatch.setenv(name, value)
    store, image = f"{real_s3.url}/p.zarr", changed(45, 45)
    seamline.predict(Network(), IMAGE, store, update=True, **GRID)
    seamline.predict(network := Network(), image, store, update=True, **GRID)
    assert len(network.calls) == 2
    assert_is_of(image, store)


def test_a_new_hole_has_no_label():
    seamline.predict(Network(), rasters.write("image.tif", IMAGE.astype(np.int16)), "p.zarr", **GRID)
    image = np.where(np.arange(190) < 40, -99, IMAGE).astype(np.int16)
    seamline.predict(Network(), rasters.write("image.tif", image, nodata=-99), "p.zarr", update=True, **GRID)
    assert ((seamline.label("p.zarr", **READ).labels == 255) == (image[0] == -99)).all()


@pytest.mark.parametrize("mistake", ["another network", "a broken network", "another place", "another size"])
def test_a_mistaken_update_costs_no_window(mistake):
    seamline.predict(Network(), rasters.write("image.tif", IMAGE), "p.zarr", **GRID)
    network, image, place = {
        "another network": (Network(sign=-1), changed(45, 45), rasters.TRANSFORM),
        "a broken network": (Network(fails_after=0), IMAGE + 1, rasters.TRANSFORM),
        "another place": (Network(), changed(45, 45), ~rasters.TRANSFORM),
        "another size": (Network(), IMAGE[:, 1:], rasters.TRANSFORM),
    }[mistake]
    with pytest.raises(seamline.Error):
        seamline.predict(network, rasters.write("other.tif", image, transform=place), "p.zarr", update=True, **GRID)
    assert_is_of(IMAGE)
    seamline.predict(Network(), "image.tif", "p.zarr", **GRID)


@pytest.mark.parametrize("then", ["the same image", "the first image", "a third image"])
def test_a_stopped_update_is_never_labeled_and_any_later_one_ends_it(then):
    seamline.predict(Network(), IMAGE, "p.zarr", **GRID)
    second = changed(np.s_[70:80], np.s_[:])
    with pytest.raises(seamline.Failed):
        seamline.predict(Network(fails_after=3), second, "p.zarr", update=True, workers=1, **GRID)
    with pytest.raises(seamline.BadInput, match="lacks some of its chunks"):
        seamline.label("p.zarr", **READ)
    for name in "p.zarr", "p.zarr/probabilities":
        for read in xarray.open_zarr, rasterio.open, lambda it: zarr.open(it, mode="r"):
            with pytest.raises((OSError, ValueError)):
                read(name)
    last = {"the same image": second, "the first image": IMAGE, "a third image": changed(5, 5, second)}[then]
    seamline.predict(Network(), last, "p.zarr", update=True, **GRID)
    assert_is_of(last)


def test_an_update_that_died_while_removing_is_ended_only_by_an_update(monkeypatch):
    seamline.predict(Network(), IMAGE, "p.zarr", **GRID)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(_native.Folder, "remove", lambda *_: sys.exit())
        seamline.predict(Network(), changed(45, 45), "p.zarr", update=True, **GRID)
    for image in (IMAGE, changed(45, 45)):
        with pytest.raises(seamline.BadInput, match="update=True"):
            seamline.predict(Network(), image, "p.zarr", **GRID)
    seamline.predict(Network(), image, "p.zarr", update=True, **GRID)
    assert_is_of(image)


def test_an_update_that_another_overtakes_fails_and_spoils_nothing(monkeypatch):
    def overtaken(store, stale):
        monkeypatch.setattr(Predictions, "adopt_image", adopt)
        seamline.predict(Network(), changed(45, np.s_[40:50]), "p.zarr", update=True, **GRID)
        adopt(store, stale)

    seamline.predict(Network(), IMAGE, "p.zarr", **GRID)
    adopt = Predictions.adopt_image
    monkeypatch.setattr(Predictions, "adopt_image", overtaken)
    with pytest.raises(seamline.Failed, match="another call is updating"):
        seamline.predict(Network(), changed(45, 45), "p.zarr", update=True, **GRID)
    assert_is_of(changed(45, np.s_[40:50]))


def test_without_a_version_an_update_checks_the_network_on_every_window():
    def tuned(window):
        return -window if window.max() > 90 else window

    rare = IMAGE.copy()
    rare[:, 128:, 160:] = [[[99]], [[0]], [[0]], [[0]], [[0]]]
    seamline.predict(np.copy, rare, "p.zarr", 32, 0)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(tuned, changed(45, 45, rare), "p.zarr", 32, 0, update=True)


@pytest.mark.parametrize("update", [False, True])
def test_a_window_that_an_overtaken_update_stored_late_is_made_again(update, tmp_path):
    chunk = tmp_path / "p.zarr/probabilities/0/1/1"
    seamline.predict(Network(), IMAGE, "p.zarr", **GRID)
    late = chunk.read_bytes()
    seamline.predict(Network(), changed(45, 45), "p.zarr", update=True, **GRID)
    chunk.write_bytes(late)
    seamline.predict(Network(), changed(45, 45), "p.zarr", update=update, **GRID)
    assert_is_of(changed(45, 45))


def county():
    """A triangle with a lake, and an island."""
    triangle = shapely.Polygon([rasters.TRANSFORM @ corner for corner in [(-20, -9), (150.3, 2), (3, 141.7)]])
    return draw("county.geojson", [triangle - box(10, 10, 20, 25), box(135, 170, 145, 185)], ["a", "b"], "EPSG:4326")


def test_an_area_has_the_whole_images_values_and_the_pixels_that_label_gives_it(tmp_path):
    image = rasters.write("image.tif", IMAGE)
    seamline.predict(Network(), image, "whole.zarr", **GRID)
    seamline.predict(network := Network(), image, "p.zarr", aoi=county(), **GRID)
    expected = seamline.label("whole.zarr", aoi="county.geojson", **READ).labels
    is_inside = expected != 255
    assert (values("p.zarr") == values("whole.zarr") * is_inside).all()
    assert ((seamline.label("p.zarr", **READ).labels != 255) == is_inside).all()
    assert len(network.calls) == len({(row // 32, column // 32) for row, column in np.argwhere(is_inside)}) < 20

    (tmp_path / "p.zarr/probabilities/0/1/1").unlink()
    with pytest.raises(seamline.BadInput, match="lacks 1 of its chunks"):
        seamline.label("p.zarr", **READ)
    for store, area in [("p.zarr", None), ("whole.zarr", "county.geojson")]:
        with pytest.raises(seamline.BadInput, match="was begun with aoi"):
            seamline.predict(Network(), image, store, aoi=area, update=True, **GRID)


def test_only_one_thread_at_a_time_uses_an_areas_prepared_shapes(monkeypatch):
    """X710. Two of them in GEOS at once can crash the process."""
    topmost, lock, calls = Canvas.topmost, threading.Lock(), []

    def alone(*arguments):
        assert lock.acquire(blocking=False)
        calls.append(time.sleep(0.01))
        found = topmost(*arguments)
        lock.release()
        return found

    monkeypatch.setattr(Canvas, "topmost", alone)
    seamline.predict(Network(), rasters.write("image.tif", IMAGE), "p.zarr", aoi=county(), workers=4, **GRID)
    assert len(calls) > 8


def test_an_area_is_updated_on_ray(cloud):
    cloud.cpus = 1
    cloud.up(2)
    area, blur = county(), lambda window: ndimage.uniform_filter(window, (1, 5, 5))
    for image in (IMAGE, changed(np.s_[40:50], np.s_[:])):
        seamline.predict(blur, rasters.write("image.tif", image), "p.zarr", aoi=area, update=True, ray=True, **GRID)
    seamline.predict(blur, "image.tif", "fresh.zarr", aoi=area, **GRID)
    assert (values("p.zarr") == values("fresh.zarr")).all()


def test_the_command_is_the_function(tmp_path):
    def run(*words):
        command = [sys.executable, "-m", "seamline", "predict", *words, "image.tif", "-o", "p.zarr", "--window=32"]
        return subprocess.run([*command, "--halo=4"], capture_output=True, text=True)

    corpus.unpack(corpus.RELEASES[-1], "predict", tmp_path)
    rasters.write("image.tif", np.load("predict/image.npy"))
    assert run("predict/network.onnx").returncode == 0
    seamline.predict("predict/network.onnx", "image.tif", "fresh.zarr", **GRID)
    assert (values("p.zarr") == values("fresh.zarr")).all()
    for wrong in ("absent.onnx", "image.tif"):
        ended = run(wrong, "--trust-input")
        assert ended.returncode == 2 and "Traceback" not in ended.stderr

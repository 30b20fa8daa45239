"""What `predict` stores: its place on Earth, its checksums, and the meaning of the network's output."""

import random
import shutil
import subprocess
import sys
import types
import uuid

import dask.array
import numpy as np
import pytest
import rasterio
import rioxarray
import scipy.special
import xarray
import zarr

import rasters
import seamline
import stores

LOGITS = rasters.speckled(0, 70, 90)[1]
READ = dict(scores="probabilities", smoothing=0)


@pytest.mark.parametrize(
    "crs", [rasters.UTM, rasterio.CRS.from_epsg(4326), rasterio.CRS.from_proj4("+proj=laea +lat_0=5 +datum=WGS84")]
)
@pytest.mark.parametrize("has_holes", [False, True])
def test_gdal_and_xarray_find_the_place_of_the_store(crs, has_holes, tmp_path):
    transform, store = rasterio.Affine(0.1, 0, 10, 0, -0.1, 20), tmp_path / "p.zarr"
    values = np.where(has_holes & (np.arange(90) < 40), np.nan, LOGITS)
    array = seamline.predict(
        np.copy, rasters.write(tmp_path / "a.tif", values, crs=crs, transform=transform), store, 32, 0
    )
    expected = seamline.label(store, **READ)
    assert (expected.labels == 255).any() == has_holes and expected.geotransform == transform.to_gdal()
    xarrays = [
        rioxarray.open_rasterio(store),
        rioxarray.open_rasterio(array),
        xarray.open_zarr(store),
        xarray.open_dataarray(store),
    ]
    for opened in xarrays:
        assert opened.rio.crs == crs and opened.rio.transform().almost_equals(transform, 1e-9)
    for name in (store, array):
        with rasterio.open(name) as file:
            assert file.crs == crs and file.transform.almost_equals(transform, 1e-9)
    for given in [array, zarr.open(array), zarr.open(store), *xarrays]:
        found = seamline.label(given, **READ)
        assert found.digest == expected.digest and found.geotransform == pytest.approx(transform.to_gdal())


def test_a_rotated_image_keeps_its_transform(tmp_path):
    transform, store = rasters.TRANSFORM @ rasterio.Affine.rotation(30), tmp_path / "p.zarr"
    seamline.predict(np.copy, rasters.write(tmp_path / "a.tif", LOGITS, transform=transform), store)
    assert seamline.label(store, **READ).geotransform == transform.to_gdal()
    assert xarray.open_zarr(store).probabilities.rio.transform() == transform


@pytest.mark.parametrize("writer", ["predict", "a lazy array"])
def test_a_flipped_bit_changes_no_label(writer, tmp_path):
    store, draw = tmp_path / "features.zarr", random.Random(1)
    if writer == "predict":
        seamline.predict(np.copy, LOGITS, store, 96, 0)
    else:
        seamline.Scene(dask.array.from_array(rasters.softmax(LOGITS)), LOGITS.argmax(0)).save(tmp_path)
    right = seamline.label(store, **READ).digest
    (chunk,) = store.glob("**/0/0/0")
    sound, refusals = chunk.read_bytes(), 0
    for _ in range(40):
        damaged = bytearray(sound)
        damaged[draw.randrange(len(sound))] ^= 1 << draw.randrange(8)
        chunk.write_bytes(damaged)
        try:
            assert seamline.label(store, **READ).digest == right
        except seamline.BadInput:
            refusals += 1
    assert refusals >= 38


@pytest.mark.parametrize("kind", [np.float32, np.float16])
@pytest.mark.parametrize("bands", [1, 5])
@pytest.mark.parametrize("corner", [1, np.nan, 0], ids=["data", "a hole first", "a blank first"])
def test_probabilities_are_never_taken_for_logits(bands, kind, corner, tmp_path):
    image = LOGITS[:bands].copy()
    image[:, :32, :64] *= corner

    def network(window):
        return kind(rasters.softmax(window) if bands > 1 else 1 / (1 + np.exp(-window)))

    def stored(network, name, **options):
        return zarr.open(seamline.predict(network, image, tmp_path / name, 32, 0, **options))[:].astype(int)

    with pytest.raises(seamline.BadInput, match='scores="probabilities"'):
        stored(network, "p.zarr")
    assert abs(stored(network, "p.zarr", scores="probabilities") - stored(np.copy, "logits.zarr")).max() <= 1
    assert stored(network, "trusted.zarr", trust_input=True).max() < 200
    with pytest.raises(seamline.BadInput, match="from 0 to 1"):
        stored(np.copy, "wrong.zarr", scores="probabilities")


def test_logits_may_lie_between_0_and_1_in_a_blank_or_a_later_window(tmp_path):
    image = LOGITS[:1].copy()
    image[:, :16, :16], image[:, 48:] = 0.3, np.random.default_rng(0).random((22, 90))
    stored = zarr.open(seamline.predict(np.copy, image, tmp_path / "p.zarr", 16, 0))[1]
    assert abs(stored - 255 / (1 + np.exp(-image[0]))).max() < 0.51


@pytest.mark.parametrize("is_resumed", [False, True])
def test_little_memory_is_needed_for_each_window(is_resumed, tmp_path):
    """A million pixels a side are 3.8 million windows."""
    zarr.create_array(tmp_path / "huge.zarr", shape=(1, 400 * 64, 400 * 64), chunks=(1, 512, 512), dtype="uint8")
    script = """if True:
        import os, seamline
        def peak():
            return next(int(line.split()[1]) << 10 for line in open("/proc/self/status") if line.startswith("VmHWM"))
        def stop(event, before=peak()):
            print(peak() - before, flush=True)
            os._exit(0)
        seamline.predict(lambda it: it, "huge.zarr", "out.zarr", 64, 0, progress=stop)
    """
    for _ in range(1 + is_resumed):
        grown = int(
            subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, check=True).stdout
        )
    print(f"{grown / 400**2:.0f} bytes a window")
    assert grown / 400**2 < 250


def test_a_ray_cluster_that_grows_gets_more_tasks_at_once(tmp_path, monkeypatch):
    """Ray's stand-in runs each task as it is sent, and has grown once two are finished."""
    waits = []

    def wait(pending, timeout):
        waits.append(len(pending))
        return pending[:1], pending[1:]

    ray = types.SimpleNamespace(put=lambda it: it, get=lambda it: it, wait=wait)
    ray.remote = lambda **_: lambda function: types.SimpleNamespace(remote=function)
    ray.cluster_resources = lambda: {"CPU": 1 if len(waits) < 2 else 40}
    monkeypatch.setitem(sys.modules, "ray", ray)
    monkeypatch.setattr("seamline._making_on_ray.RESIZE_SECONDS", 0)
    seamline.predict(np.copy, LOGITS, tmp_path / "p.zarr", 3, 0, ray=True)
    assert waits[:3] == [1, 16, 80]


def test_a_lost_chunk_is_no_hole_and_is_made_again(tmp_path):
    store = seamline.predict(np.copy, LOGITS, tmp_path / "p.zarr", 32, 0)
    right = seamline.label(store, **READ).digest
    (tmp_path / "p.zarr/probabilities/0/1/1").unlink()
    with pytest.raises(seamline.BadInput, match="lacks 1 of its chunks"):
        seamline.label(store, **READ)
    assert seamline.label(seamline.predict(np.copy, LOGITS, tmp_path / "p.zarr", 32, 0), **READ).digest == right


@pytest.mark.parametrize(
    "network",
    [
        lambda it: 100 * rasters.softmax(it),
        lambda it: it.argmax(0)[None],
        lambda it: 0.1 * rasters.softmax(it)[:1],
        lambda it: 1 / (1 + np.exp(-2 * it)),
        lambda it: 1 / (1 + np.exp(-it / 4)),
    ],
    ids=["percent", "labels", "a sigmoid that finds nothing", "a sigmoid for each class", "unsure ones"],
)
def test_other_output_that_is_no_logits_is_refused_and_not_stored(network, tmp_path):
    with pytest.raises(seamline.BadInput, match="trust_input=True"):
        seamline.predict(network, LOGITS, tmp_path / "p.zarr", 32, 0)
    assert not (tmp_path / "p.zarr").exists()


def test_several_logits_may_lie_between_0_and_1_in_the_first_window(tmp_path):
    image = LOGITS.copy()
    image[:, :32] = np.random.default_rng(0).uniform(0.1, 0.6, (5, 32, 90))
    stored = zarr.open(seamline.predict(np.copy, image, tmp_path / "p.zarr", 32, 0))[:]
    assert abs(stored - 255 * rasters.softmax(image)).max() < 0.51


def test_what_a_network_leaves_out_gets_no_class(tmp_path):
    def network(window):
        return rasters.softmax(window) * (window[0] < 1)

    store = seamline.predict(network, LOGITS, tmp_path / "p.zarr", 32, 0, scores="probabilities")
    assert ((seamline.label(store, **READ).labels == 255) == (LOGITS[0] >= 1)).all()
    with pytest.raises(seamline.Failed, match="NaN"):
        seamline.predict(lambda it: np.ma.masked_greater(it, 1), LOGITS, tmp_path / "masked.zarr", 32, 0)


def test_the_array_is_a_store_by_itself_and_keeps_no_other_images_crs(tmp_path):
    """It then has the layout of earlier releases."""
    image, moved = rasters.write(tmp_path / "a.tif", LOGITS), tmp_path / "features.zarr"
    shutil.move(seamline.predict(np.copy, image, tmp_path / "p.zarr", 32, 0), moved)
    right = seamline.label(moved, **READ).digest
    (moved / "0/1/1").unlink()
    with pytest.raises(seamline.BadInput, match="lacks 1 of its chunks"):
        seamline.label(moved, **READ)
    copy = rasters.write(tmp_path / "copy.tif", LOGITS)
    assert seamline.label(seamline.predict(np.copy, copy, moved, 32, 0), **READ).digest == right
    with pytest.raises(seamline.BadInput, match="lies elsewhere"):
        seamline.predict(np.copy, rasters.write(tmp_path / "b.tif", LOGITS, crs="EPSG:32634"), moved, 32, 0)


def test_logits_that_no_window_can_judge_are_stored_in_the_end(tmp_path):
    stored = zarr.open(seamline.predict(np.copy, np.full((3, 40, 40), 0.5), tmp_path / "p.zarr", 16, 0))
    assert (stored[:] == 85).all()


def test_a_window_costs_one_request_and_resuming_lists_the_store(monkeypatch):
    requests, image = [], np.random.default_rng(0).normal(size=(3, 240, 320)).astype("f4")
    with stores.s3(uuid.uuid4().hex) as bucket:
        with stores.serving(stores.Proxy(bucket.port, lambda method, path: requests.append((method, path)))) as port:
            for name, value in bucket.env(port).items():
                monkeypatch.setenv(name, value)
            counts = []
            for _ in range(2):
                requests.clear()
                seamline.predict(np.copy, image, f"{bucket.url}/p.zarr", 8, 0, version=1)
                counts.append(len(requests))
        assert sum("/probabilities/0/" in key for key in bucket.keys()) == 1200
    assert counts[0] <= 1.05 * 1200 and counts[1] < 100


def test_a_wide_image_has_every_window_in_its_place(tmp_path):
    stored = zarr.open(seamline.predict(np.copy, LOGITS, tmp_path / "p.zarr", 4, 0))[:]
    assert abs(stored - 255 * rasters.softmax(LOGITS)).max() < 0.51


@pytest.mark.parametrize("most", [1, 3, 8])
def test_a_network_that_cannot_take_a_whole_batch_gets_smaller_ones(most, tmp_path):
    sizes = []

    def run(_, inputs):
        if len(inputs["image"]) > most:
            raise MemoryError
        sizes.append(len(inputs["image"]))
        return [inputs["image"]]

    session = types.SimpleNamespace(run=run, get_providers=lambda: ["CUDAExecutionProvider"])
    session.get_inputs = lambda: [types.SimpleNamespace(name="image", type="tensor(float)")]
    session.get_outputs = lambda: [types.SimpleNamespace(name="logits")]
    stored = zarr.open(seamline.predict(session, LOGITS, tmp_path / "p.zarr", 16, 0))[:]
    assert abs(stored - 255 * rasters.softmax(LOGITS)).max() < 0.51
    assert max(sizes) == {1: 1, 3: 2, 8: 8}[most]


@pytest.mark.parametrize("layout", ["classes last", "reversed", "float64", "infinite"])
def test_the_softmax_is_right_for_any_layout_and_size_of_logits(layout, tmp_path):
    logits = np.random.default_rng(1).normal(0, 30, (200, 37, 37)).astype("f4")
    if layout == "infinite":
        logits[1:50] = -np.inf
    given = {"classes last": np.asfortranarray(logits), "reversed": logits[::-1, ::-1].copy()[::-1, ::-1]}
    output = given.get(layout, logits.astype("f8"))
    stored = zarr.open(seamline.predict(lambda _: output, LOGITS[:, :30, :35], tmp_path / "p.zarr", 37, 0))[:]
    assert abs(stored - 255 * scipy.special.softmax(logits[:, :30, :35], 0)).max() < 0.51

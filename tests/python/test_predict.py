"""A network's output is stored once, window by window, as bytes that `label` reads."""
import dataclasses
import functools
import io
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import rasterio
import zarr
from PIL import Image
from scipy import ndimage

import rasters
import seamline
import stores

GRID = dict(window=48, halo=4)
WINDOWS = 3 * 4


def blur(image):
    """A network whose logits depend on the pixels within two of their own."""
    return ndimage.uniform_filter(image, (1, 5, 5), mode="mirror") / 16


def jittery(image):
    """The same network on a processor that rounds in another way each time."""
    return blur(image) + np.random.default_rng(random.getrandbits(32)).uniform(-0.004, 0.004, image.shape)


def chunks(store):
    return {path: path.read_bytes() for path in store.glob("probabilities/0/*/[0-9]*")}


@pytest.fixture(scope="module")
def image():
    return np.random.default_rng(5).integers(1, 256, (3, 130, 170), np.uint8)


def assert_is_one_pass(store, image):
    expected = 255 * rasters.softmax(blur(image.astype(np.float32)))
    stored = zarr.open(store)[:]
    assert stored.dtype == np.uint8 and np.abs(stored - expected).max() < 0.51


def test_windows_give_what_one_pass_does_and_label_reads_it(image, tmp_path):
    path = rasters.write(tmp_path / "image.tif", image)
    store = seamline.predict(blur, path, tmp_path / "out.zarr", **GRID)
    assert_is_one_pass(store, image)
    assert zarr.open(seamline.predict(blur, image, tmp_path / "array.zarr", **GRID))[:].tobytes() == zarr.open(store)[:].tobytes()

    seamline.label(store, tmp_path / "map.tif", scores="probabilities", smoothing=0.1, guide=path)
    with rasterio.open(tmp_path / "map.tif") as labels:
        assert labels.crs == rasters.UTM and labels.transform == rasters.TRANSFORM
        assert (labels.read(1) == zarr.open(store)[:].argmax(0)).mean() > 0.8


def test_pixels_without_data_stay_so(image, tmp_path):
    holed = image.copy()
    holed[:, 40:70, 30:110] = 0
    store = seamline.predict(blur, rasters.write(tmp_path / "image.tif", holed, nodata=0), tmp_path / "out.zarr", **GRID)
    labels = seamline.label(store, scores="probabilities", smoothing=1).labels
    assert ((labels == 255) == (holed[0] == 0)).all()


def test_one_band_is_a_sigmoid(image, tmp_path):
    stored = zarr.open(seamline.predict(lambda window: window[:1] - 128.5, image, tmp_path / "out.zarr", **GRID))[:]
    assert (stored.argmax(0) == (image[0] > 128)).all()


def raises(_):
    raise MemoryError("out of it")


@pytest.mark.parametrize(
    "fault, words",
    [
        (raises, "raised MemoryError on"),
        (lambda image: image * np.nan, "NaN"),
        (lambda image: image[:, 1:], r"the shape \(3, 55, 56\)"),
        (lambda image: image[:2], "classes 3, and not 2"),
    ],
)
def test_a_fault_of_the_network_names_its_window_and_the_run_resumes(image, tmp_path, fault, words):
    calls, store = itertools.count(), tmp_path / "out.zarr"
    network = Mock(spec=[], side_effect=lambda it: jittery(it) if next(calls) < 6 else fault(it))
    with pytest.raises(seamline.Failed, match=words) as failure:
        seamline.predict(network, image, store, workers=1, version=1, **GRID)
    assert "at row 48, column 96" in str(failure.value)
    with pytest.raises(seamline.BadInput):
        seamline.label(store, scores="probabilities", smoothing=1)

    before, again = chunks(store), Mock(spec=[], side_effect=jittery)
    seamline.predict(again, image, store, version=1, **GRID)
    assert again.call_count == WINDOWS - 6 + 1, "the missing windows, and one to check the network on"
    assert len(before) == 6 and before.items() <= chunks(store).items()


@pytest.mark.parametrize("place", ["folder", "s3"])
@pytest.mark.parametrize("is_same_network", [True, False])
def test_of_two_writers_of_a_chunk_the_first_wins(image, tmp_path, place, is_same_network):
    """Both runs find every chunk missing. The second is held until the first has finished.

    Its output differs by no more than rounding, and yet favours another class. Or it is another network, and is refused (N7).
    """
    script = f"""if True:
        import concurrent.futures, sys, threading, numpy as np, seamline
        image, store = np.ones((3, 60, 60), np.float32), sys.argv[1]
        has_begun, may_finish = threading.Event(), threading.Event()
        def late(window):
            has_begun.set()
            may_finish.wait()
            return window * [[[0]], [[{0.012 if is_same_network else 9}]], [[0]]]
        second = concurrent.futures.ThreadPoolExecutor().submit(seamline.predict, late, image, store, **{GRID})
        has_begun.wait()
        seamline.predict(lambda window: window * [[[0]], [[0]], [[0.012]]], image, store, **{GRID})
        may_finish.set()
        assert second.result() if {is_same_network} else "another network" in str(second.exception())
        assert (seamline.label(store, scores="probabilities", smoothing=1).labels == 2).all()
    """
    with stores.s3(uuid.uuid4().hex) as bucket:
        store = f"{bucket.url if place == 's3' else tmp_path}/out.zarr"
        ended = subprocess.run([sys.executable, "-c", script, store], env=os.environ | bucket.env(), capture_output=True, text=True)
    assert ended.returncode == 0 and "Traceback" not in ended.stderr, ended.stderr


@pytest.mark.parametrize("is_stored", [False, True])
def test_a_chunk_that_the_store_does_not_answer_is_sent_again(is_stored):
    """N57. The first request is lost, or else its answer is."""
    script = "import sys, numpy, seamline; seamline.predict(lambda it: it, numpy.zeros((3, 64, 64), 'f4'), sys.argv[1], window=32, halo=0)"
    first, tries = threading.Event(), []

    def mischief(method, path):
        if method == "PUT" and path.endswith("0/0/1"):
            tries.append(path)
            if len(tries) == 1:
                return first if is_stored else "hang"
            first.set()
            while proxy.passed[first] < proxy.done[first]:
                proxy.lock.release()
                time.sleep(0.01)
                proxy.lock.acquire()

    with stores.s3(uuid.uuid4().hex) as bucket, stores.serving(proxy := stores.Proxy(bucket.port, mischief)) as port:
        environment = os.environ | bucket.env(port) | {"SEAMLINE_STORE_TIMEOUT": "1"}
        ended = subprocess.run([sys.executable, "-c", script, f"{bucket.url}/out.zarr"], env=environment, capture_output=True, text=True)
        first.set()
    assert ended.returncode == 0 and len(tries) >= 2, ended.stderr


def test_an_output_is_never_mixed_with_another_runs(image, tmp_path, caplog):
    path, store = rasters.write(tmp_path / "image.tif", image), tmp_path / "out.zarr"
    seamline.predict(Mock(spec=[], side_effect=blur), path, store, version=1, **GRID)
    before, again = chunks(store), Mock(spec=[], side_effect=jittery)
    seamline.predict(again, path, store, version=1, **GRID)
    assert "finished already" in caplog.text and again.call_count == 1 and chunks(store) == before
    with pytest.raises(seamline.BadInput, match="halo 4, and not 8"):
        seamline.predict(blur, path, store, window=48, halo=8)
    with pytest.raises(seamline.BadInput, match="image_version"):
        seamline.predict(blur, rasters.write(tmp_path / "other.tif", image[::-1]), store, **GRID)
    seamline.predict(blur, image, tmp_path / "array.zarr", **GRID)
    with pytest.raises(seamline.BadInput, match="image_version"):
        seamline.predict(blur, image[::-1], tmp_path / "array.zarr", **GRID)
    zarr.save(tmp_path / "theirs.zarr", image)
    with pytest.raises(seamline.BadInput, match="something else"):
        seamline.predict(blur, path, tmp_path / "theirs.zarr")


def interrupted(network, image, store, **options):
    """Stops a run once half of its windows are stored."""
    def stop(event):
        if event["done"] >= 0.5:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        seamline.predict(network, image, store, workers=1, progress=stop, **GRID, **options)


@pytest.mark.parametrize("is_finished", [False, True])
def test_another_network_or_image_is_refused(image, tmp_path, is_finished):
    """N7. The first window is blank, so there the networks agree. The images differ in one pixel."""
    image, store = image.copy(), tmp_path / "out.zarr"
    image[:, :60, :60] = 0
    changed = image.copy()
    changed[1, 77, 101] ^= 1
    if is_finished:
        seamline.predict(blur, image, store, **GRID)
    else:
        interrupted(blur, image, store)
    before = chunks(store)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(lambda window: blur(window)[::-1], image, store, **GRID)
    with pytest.raises(seamline.BadInput, match="image_version"):
        seamline.predict(blur, changed, store, **GRID)
    assert chunks(store) == before
    assert_is_one_pass(seamline.predict(blur, image, store, **GRID), image)


def test_a_store_that_two_networks_wrote_at_once_is_never_finished(image, tmp_path):
    """N7. They agree on the first window. The second run stores some more while the first is at work on its third."""
    image, store, calls = image.copy(), tmp_path / "out.zarr", itertools.count()
    image[:, :60, :110] = 0

    def overtaken(window):
        if next(calls) == 2:
            interrupted(lambda it: blur(it)[::-1], image, store)
        return blur(window)

    with pytest.raises(seamline.BadInput, match="another network|two networks"):
        seamline.predict(overtaken, image, store, workers=1, **GRID)
    with pytest.raises(seamline.BadInput, match="two networks"):
        seamline.predict(lambda it: blur(it)[::-1], image, store, **GRID)


@pytest.mark.parametrize("data", [np.s_[:, :, 8:], np.s_[:, 40:48, 40:48]])
def test_another_network_is_refused_on_a_mosaic_with_empty_margins(tmp_path, data):
    """N28. Of 16 by 16 windows, the first column has no data, or only one window has any."""
    image = np.full((3, 128, 128), np.nan, np.float32)
    image[data] = np.random.default_rng(0).normal(size=image[data].shape)
    seamline.predict(np.copy, image, tmp_path / "out.zarr", 8, 0)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(np.negative, image, tmp_path / "out.zarr", 8, 0)


def test_or_on_one_whose_blank_windows_have_holes(tmp_path):
    """N32. Every window but one is blank, and has a pixel without data."""
    image = np.zeros((3, 128, 128), np.float32)
    image[:, ::8, ::8] = np.nan
    image[:, 64:72, 64:72] = np.random.default_rng(0).normal(size=(3, 8, 8))
    seamline.predict(np.copy, image, tmp_path / "out.zarr", 8, 0)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(np.negative, image, tmp_path / "out.zarr", 8, 0)


def favouring_blanks(bias, kind):
    """Networks that differ only on pixels that are 0, and keep their bias in one of the usual places."""
    weights = np.array([[[bias]], [[0]], [[0]]], np.float32)

    def with_weights(window, weights):
        return window / 64 + (window == 0) * weights

    class Model:
        def __init__(self, layers):
            self.layers = layers

        def forward(self, window):
            return with_weights(window, self.layers["head"][0])

    @dataclasses.dataclass(slots=True)
    class Slotted:
        head: np.ndarray

        def __call__(self, window):
            return with_weights(window, self.head)

    class Static:
        run = staticmethod(lambda window: with_weights(window, weights))

    notebook = {"weights": weights, "__name__": "notebook"}
    exec("def by_global(window): return window / 64 + (window == 0) * weights", notebook)
    exec(f"def by_code(window): return window / 64 + (window == 0) * [[[{bias}]], [[0]], [[0]]]", notebook)
    return {
        "closure": lambda window: with_weights(window, weights),
        "number": lambda window, bias=float(bias): with_weights(window, [[[bias]], [[0]], [[0]]]),
        "partial": functools.partial(with_weights, weights=weights),
        "method": Model({"head": [weights]}).forward,
        "global": notebook["by_global"],
        "code": notebook["by_code"],
        "slots": Slotted(weights),
        "static": lambda window: Static.run(window),
        "lambda": eval(f"lambda window: window / 64 + (window == 0) * [[[{bias}]], [[0]], [[0]]]", notebook),
    }[kind]


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("kind", ["closure", "number", "partial", "method", "global", "code", "slots", "static", "lambda"])
def test_other_weights_or_code_are_checked_on_every_stored_window(image, tmp_path, kind, is_finished):
    """N25. The networks differ only in a blank window, which is never the one that is checked alone."""
    image, store = image.copy(), tmp_path / "out.zarr"
    image[:, :40, 50:90] = 0
    if is_finished:
        seamline.predict(favouring_blanks(0, kind), image, store, **GRID)
    else:
        interrupted(favouring_blanks(0, kind), image, store)
    before = chunks(store)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(favouring_blanks(9, kind), image, store, **GRID)
    assert chunks(store) == before
    same, again = favouring_blanks(0, kind), []
    seamline.predict(lambda it: again.append(1) or same(it), image, store, **GRID)
    assert len(again) == WINDOWS


def test_a_store_that_other_weights_have_finished_is_theirs(image, tmp_path):
    """N25. The networks agree on all that the first has stored, so the second may go on."""
    image, store = image.copy(), tmp_path / "out.zarr"
    image[:, 105:, 150:] = 0
    interrupted(favouring_blanks(0, "closure"), image, store)
    other = favouring_blanks(9, "closure")
    resumed, fresh = (zarr.open(seamline.predict(other, image, output, **GRID))[:] for output in (store, tmp_path / "fresh.zarr"))
    assert (resumed == fresh).all()
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(favouring_blanks(0, "closure"), image, store, **GRID)


def test_a_function_that_differs_in_one_window_is_refused(image, tmp_path):
    """N25. The two differ only on pixels that are 0, and those lie in a blank window, which is never the one checked."""
    image = image.copy()
    image[:, :40, :40] = 0
    seamline.predict(lambda window: window / 64, image, tmp_path / "out.zarr", **GRID)
    with pytest.raises(seamline.BadInput):
        seamline.predict(lambda window: window / 64 + (window == 0) * [[[9]], [[0]], [[0]]], image, tmp_path / "out.zarr", **GRID)


def test_so_is_one_whose_weights_in_a_file_differ_in_one_window(image, tmp_path):
    """N25. The function and all that it refers to stay the same."""
    image, path = image.copy(), str(tmp_path / "weights.npy")
    image[:, :40, :40] = 0

    def network(window):
        return window / 64 + (window == 0) * np.load(path)

    np.save(path, np.zeros((3, 1, 1)))
    seamline.predict(network, image, tmp_path / "out.zarr", **GRID)
    np.save(path, [[[9]], [[0]], [[0]]])
    with pytest.raises(seamline.BadInput):
        seamline.predict(network, image, tmp_path / "out.zarr", **GRID)


@pytest.mark.parametrize("source", [
    "network = lambda window, path=Path('weights.npy'): window / 64 + (window == 0) * np.load(path)",
    "class network:\n def __init__(self): self.bias = np.load('weights.npy')\n def __call__(self, it): return it / 64 + (it == 0) * self.bias",
    "network = lambda window, model=Path('weights.npy').read_bytes(): window / 64 + (window == 0) * np.load(io.BytesIO(model))",
    "network = lambda window, stem='weights': window / 64 + (window == 0) * np.load(f'{stem}.npy')",
], ids=["a path", "a class that loads it", "its bytes", "a name that is put together"])
def test_however_it_names_that_file(image, tmp_path, monkeypatch, source):
    """N25. To write the same weights again is no change."""
    monkeypatch.chdir(tmp_path)
    image = image.copy()
    image[:, :40, :40] = 0

    def network(bias):
        np.save("weights.npy", [[[bias]], [[0]], [[0]]])
        notebook = {"np": np, "io": io, "Path": Path, "__name__": "notebook"}
        exec(source, notebook)
        return notebook["network"]

    seamline.predict(network(0), image, "out.zarr", **GRID)
    seamline.predict(network(0), image, "out.zarr", **GRID)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(network(9), image, "out.zarr", **GRID)


def test_an_onnx_file_with_weights_beside_it_is_not_known_by_its_bytes(image, tmp_path, monkeypatch):
    """The model's own bytes stay the same when it is trained again. A stand-in for ONNX Runtime reads its weights."""
    image, model, weights = image.copy(), tmp_path / "net.onnx", tmp_path / "net.onnx.data"
    image[:, 105:, 150:] = 0
    model.write_bytes(b"j\x19\n\x08location\x12\x0dnet.onnx.data")
    monkeypatch.setattr("seamline._networks.open_session", lambda *_: int(weights.read_text()))
    monkeypatch.setattr("seamline._networks.of_onnx", lambda bias, _: favouring_blanks(bias, "closure"))
    for _ in range(2):
        weights.write_text("0")
        seamline.predict(model, image, tmp_path / "out.zarr", **GRID)
    weights.write_text("9")
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(model, image, tmp_path / "out.zarr", **GRID)


def test_another_version_is_refused_and_no_version_checks_every_window(image, tmp_path):
    store, calls = tmp_path / "out.zarr", []
    network = lambda it: calls.append(1) or blur(it)
    seamline.predict(network, image, store, version="may", **GRID)
    with pytest.raises(seamline.BadInput, match="version may, and not june"):
        seamline.predict(blur, image, store, version="june", **GRID)
    for version, expected in [(None, WINDOWS), ("may", 1)]:
        calls.clear()
        seamline.predict(network, image, store, version=version, **GRID)
        assert len(calls) == expected


def test_a_version_does_not_vouch_for_what_another_network_has_added(image, tmp_path):
    image, store = image.copy(), tmp_path / "out.zarr"
    image[:, 105:, 150:] = 0
    interrupted(favouring_blanks(0, "closure"), image, store, version=1)
    seamline.predict(favouring_blanks(9, "closure"), image, store, **GRID)
    with pytest.raises(seamline.BadInput, match="another network"):
        seamline.predict(favouring_blanks(0, "closure"), image, store, version=1, **GRID)


def test_an_onnx_file_is_known_by_its_bytes(test_data, image, tmp_path):
    """N7. So a network that differs only where it is not checked is refused too."""
    first, second = (test_data / "dubai-network" / name for name in ("unet.onnx", "unet180.onnx"))
    for _ in range(2):
        seamline.predict(first, image, tmp_path / "out.zarr", 96, 16)
    with pytest.raises(seamline.BadInput, match="network_version"):
        seamline.predict(second, image, tmp_path / "out.zarr", 96, 16)


def test_an_onnx_file_is_checked_on_one_window_and_a_session_on_all(test_data, image, tmp_path, caplog):
    import onnxruntime

    model = test_data / "dubai-network/unet.onnx"
    seamline.predict(model, image, tmp_path / "out.zarr", 96, 16)
    for network, windows in [(model, 1), (onnxruntime.InferenceSession(model), 4)]:
        seamline.predict(network, image, tmp_path / "out.zarr", 96, 16)
        assert f"checked on {windows} of" in caplog.messages[-1]
    other = onnxruntime.InferenceSession(model.with_name("unet180.onnx"))
    with pytest.raises(seamline.Error, match="was begun with"):
        seamline.predict(other, image, tmp_path / "out.zarr", 96, 16)


def test_a_real_network_in_windows_agrees_with_one_pass(test_data, tmp_path):
    import onnxruntime

    session = onnxruntime.InferenceSession(test_data / "dubai-network/unet.onnx")
    scene = next(test_data.glob("dubai/tile4/images/*002*"))
    image = np.asarray(Image.open(scene)).transpose(2, 0, 1)[:, :832, :1088]
    whole = session.run(None, {"image": image[None].astype(np.float32)})[0][0].argmax(0)
    stored = zarr.open(seamline.predict(session, image, tmp_path / "out.zarr"))[:].argmax(0)
    assert (stored == whole)[64:-64, 64:-64].mean() >= 0.99


@pytest.mark.parametrize("source", ["file", "array"])
def test_on_ray_through_the_death_of_a_worker(cloud, image, tmp_path, source):
    cloud.cpus = 1
    cloud.up(3)
    fuse = tmp_path / "fuse"
    fuse.touch()

    def network(window):
        if len(list(tmp_path.glob("out.zarr/probabilities/0/*/[0-9]*"))) >= 3:
            try:
                fuse.unlink()
                os.kill(os.getpid(), signal.SIGKILL)
            except FileNotFoundError:
                pass
        return ndimage.uniform_filter(window, (1, 5, 5), mode="mirror") / 16

    given = rasters.write(tmp_path / "image.tif", image) if source == "file" else image
    assert_is_one_pass(seamline.predict(network, given, tmp_path / "out.zarr", ray=True, **GRID), image)
    assert not fuse.exists(), "no worker died"
    with pytest.raises(seamline.Failed, match="NaN or infinity on the window"):
        seamline.predict(lambda window: window * np.nan, given, tmp_path / "spoilt.zarr", ray=True, **GRID)

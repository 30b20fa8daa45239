"""Python's own writers replace no input, and replace a file wholly or not at all."""
import contextlib
import os
import subprocess
import sys

import numpy as np
import pytest

pytest.importorskip("rasterio")
pytest.importorskip("xarray")

import rasterio  # noqa: E402
import rasters  # noqa: E402
import seamline  # noqa: E402
from writers import HOLES, SCORES, TRUTH, leftovers, polygons, succeed  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("call", ["save", "rasterize"])
def test_python_never_overwrites_a_raster_that_it_has_read(call, tmp_path):
    """F3."""
    path = rasters.write(tmp_path / "a.tif", SCORES)
    before = path.read_bytes()
    with contextlib.suppress(seamline.BadInput):
        if call == "save":
            seamline.label(str(path), scores="logits").save(path)
        else:
            seamline.rasterize(polygons(tmp_path), path, path)
    assert path.read_bytes() == before, "the input is gone"


def test_rasterize_never_replaces_its_polygons_or_a_file_of_its_mosaic(tmp_path):
    """N1."""
    drawn, mosaic = polygons(tmp_path), rasters.write_mosaic(tmp_path / "a.vrt", SCORES, [40], [])
    for victim in (drawn, tmp_path / "parts/0 0.tif"):
        before = victim.read_bytes()
        with pytest.raises(seamline.BadInput):
            seamline.rasterize(drawn, mosaic, victim)
        assert victim.read_bytes() == before


def test_saving_never_replaces_the_arrays_of_a_model(tmp_path):
    """K4."""
    succeed("export", "mosaic:20x20", "-o", tmp_path)
    with pytest.raises(seamline.BadInput):
        seamline.label(tmp_path).save(tmp_path / "scores.npy")
    assert np.load(tmp_path / "scores.npy").ndim == 3


SAVE_TWICE = """
import resource, shutil, signal, sys, numpy as np, seamline
truth = np.arange(90 * 100).reshape(90, 100) // 3000
features = np.float32(truth == np.arange(3)[:, None, None])
weights = seamline.learn([seamline.Scene(features, truth)], labels=3, max_rounds=2)
result = weights if sys.argv[1].endswith(".json") else seamline.label(features, weights=weights)
result.save(sys.argv[1])
shutil.copy(sys.argv[1], "before")
signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
resource.setrlimit(resource.RLIMIT_FSIZE, (200, 200))
try:
    result.save(sys.argv[1])
except seamline.Failed:
    print("it failed")
"""


@pytest.mark.parametrize("name", ["weights.json", "labels.npy", "labels.tif"])
def test_a_save_that_fails_leaves_the_earlier_file(name, tmp_path):
    """N2. A limit on the size of files stands for a full disk."""
    process = subprocess.run([sys.executable, "-c", SAVE_TWICE, name], cwd=tmp_path, capture_output=True, text=True)
    assert "it failed" in process.stdout, process.stderr
    assert (tmp_path / name).read_bytes() == (tmp_path / "before").read_bytes()
    assert sorted(os.listdir(tmp_path)) == [".seamline", "before", name] and not leftovers(tmp_path)


def test_a_graph_that_cannot_be_saved_leaves_the_earlier_one(tmp_path, monkeypatch):
    """F55."""

    def fill_the_disk(path, **arrays):
        path.write_bytes(b"PK")
        raise OSError("no room")

    graph = seamline.Graph([[0, 1], [1, 0]]).add_potts([[0, 1]], [1])
    graph.save(tmp_path)
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    monkeypatch.setattr(np, "savez", fill_the_disk)
    with pytest.raises(OSError):
        graph.save(tmp_path)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def test_new_annotations_are_not_shown_with_the_mask_of_the_old(tmp_path):
    """F7."""
    out = tmp_path / "annotations.tif"
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False):
        rasters.write(out, TRUTH, mask=np.zeros_like(HOLES))
    seamline.rasterize(polygons(tmp_path), rasters.write(tmp_path / "a.tif", SCORES), out)
    assert rasterio.open(out).read_masks(1).any(), "the old mask hides every annotation"


@pytest.mark.parametrize("call", ["label", "save", "rasterize"])
def test_a_raster_that_we_did_not_write_is_replaced_only_with_overwrite(call, tmp_path):
    model, out = rasters.write(tmp_path / "a.tif", SCORES), rasters.write(tmp_path / "photograph.tif", SCORES[:3])
    before = out.read_bytes()
    write = {
        "label": lambda **more: seamline.label(model, out, scores="logits", **more),
        "save": lambda **more: seamline.label(model, scores="logits").save(out, **more),
        "rasterize": lambda **more: seamline.rasterize(polygons(tmp_path), model, out, **more),
    }[call]
    with pytest.raises(seamline.BadInput, match="overwrite="):
        write()
    assert out.read_bytes() == before
    write(overwrite=True)
    assert rasterio.open(out).count == 1
    succeed("versions", out, "--restore", 0)
    assert out.read_bytes() == before


def test_kept_annotations_are_no_scene(tmp_path):
    (scene := tmp_path / "scenes/one").mkdir(parents=True)
    features = rasters.write(scene / "features.tif", SCORES)
    for _ in range(2):
        seamline.label(features, scene / "annotations.tif", scores="logits")
    assert seamline.learn(tmp_path / "scenes", labels=5, max_rounds=2).report["round"] == 2

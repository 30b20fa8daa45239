"""A result in memory can be saved, knows where it lies, and shows itself in a notebook."""
import io
import json
import pickle

import numpy as np
import pytest
import rasterio
import zarr
from PIL import Image

import rasters
import seamline

COLOURS = [(10 * i, 200, 250 - 40 * i) for i in range(6)]
LEGEND = {"classes": [{"name": f"crop {i}", "value": 11 + i, "color": "#%02x%02x%02x" % rgb} for i, rgb in enumerate(COLOURS)]}
READ = dict(scores="logits", smoothing=1.5, tile=48, legend=LEGEND)


@pytest.fixture(scope="module")
def scores(logits, tmp_path_factory):
    holed = logits.copy()
    holed[:, 20:30, 40:70] = np.nan
    return rasters.write(tmp_path_factory.mktemp("scores") / "logits.tif", holed)


def content(path):
    """A Zarr store's files are signed by the attempt that wrote them, so they differ in bytes that mean nothing."""
    if path.suffix != ".zarr":
        return path.read_bytes()
    store = zarr.open_group(path)
    return store.attrs["seamline"], {name: (dict(array.attrs), array[...].tobytes()) for name, array in store.arrays()}


def picture(result):
    return np.array(Image.open(io.BytesIO(result._repr_png_())).convert("RGBA"))


@pytest.mark.parametrize("goal", [seamline.label, seamline.marginals])
@pytest.mark.parametrize("ending", [".tif", ".zarr"])
def test_a_saved_result_is_the_file_that_the_job_would_have_written(scores, tmp_path, goal, ending):
    (tmp_path / "legend.json").write_text(json.dumps(LEGEND))
    keywords = READ | {"legend": tmp_path / "legend.json"}
    goal(scores, tmp_path / f"written{ending}", **keywords)
    pickle.loads(pickle.dumps(goal(scores, **keywords))).save(tmp_path / f"saved{ending}")
    assert content(tmp_path / f"saved{ending}") == content(tmp_path / f"written{ending}")


@pytest.mark.parametrize("as_input", [lambda path: path, lambda path: rasters.as_xarray(rasters.read(path)).logits])
def test_a_window_keeps_its_place_on_earth(scores, tmp_path, as_input):
    result = seamline.label(as_input(scores), window=(7, 9, 50, 60), **READ)
    transform = rasters.TRANSFORM @ rasterio.Affine.translation(9, 7)
    assert rasterio.CRS.from_user_input(result.crs) == rasters.UTM
    assert rasterio.Affine.from_gdal(*result.geotransform).almost_equals(transform, 1e-8)
    result.save(tmp_path / "labels.vrt")
    with rasterio.open(tmp_path / "labels.vrt") as saved:
        assert saved.crs == rasters.UTM and saved.transform.almost_equals(transform, 1e-8)
        assert (saved.read(1) == result.labels).all()


def test_a_notebook_shows_the_legends_colours_wherever_the_result_is(scores, tmp_path):
    result = seamline.label(scores, **READ)
    shown, has_data = picture(result), result.labels != 255
    assert (shown[has_data, :3] == np.array(COLOURS)[result.labels[has_data] - 11]).all()
    assert ((shown[..., 3] == 255) == has_data).all() and not has_data.all()
    beliefs = picture(seamline.marginals(scores, **READ))
    assert (beliefs == shown).all(2).mean() > 0.95
    for name in ("a.tif", "a.npy"):
        assert (picture(seamline.label(scores, tmp_path / name, **READ)) == shown).all()
        assert (picture(seamline.marginals(scores, tmp_path / name, **READ)) == beliefs).all(2).mean() > 0.999
    assert picture(seamline.label("mosaic:100x2000")).shape == (34, 667, 4)
    assert repr(result).startswith("Labeling(status='converged', round=")


def test_codes_above_a_byte_are_saved_and_shown(scores, tmp_path):
    legend = {"classes": [entry | {"value": 100 * entry["value"]} for entry in LEGEND["classes"]]}
    result = seamline.label(scores, **READ | {"legend": legend})
    result.save(tmp_path / "wide.tif")
    assert (rasters.read(tmp_path / "wide.tif") == result.labels).all() and result.labels.min() == 1100
    assert (picture(result) == picture(seamline.label(scores, **READ))).all()


def test_a_graph_has_no_picture_and_no_raster(tmp_path):
    result = seamline.label(seamline.Graph([[1.0, 0.0], [0.0, 3.0]]).add_potts([[0, 1]], 0.5))
    assert result._repr_png_() is None and result.crs is None
    with pytest.raises(seamline.BadInput):
        result.save(tmp_path / "labels.tif")
    result.save(tmp_path / "labels.npy")
    assert list(np.load(tmp_path / "labels.npy")) == [0, 1]


def test_a_result_never_gives_another_jobs_content(logits, tmp_path, monkeypatch):
    """N13."""
    monkeypatch.chdir(tmp_path)
    truth, read = logits.argmax(0), dict(scores="logits", smoothing=1.5)
    first = seamline.learn([seamline.Scene(logits, truth)], "weights.json", labels=6)
    labeling = seamline.label(logits, "labels.npy", weights=first)
    expected, picture = labeling.labels, seamline.label(logits, "map.tif", **read)

    (tmp_path / "elsewhere").mkdir()
    monkeypatch.chdir("elsewhere")
    seamline.label(logits[::-1], "labels.npy", **read)
    assert (labeling.labels == expected).all() and picture._repr_png_()

    monkeypatch.chdir(tmp_path)
    seamline.learn([seamline.Scene(logits, (truth + 1) % 6)], "weights.json", labels=6)
    assert (seamline.label(logits, weights=first).labels == expected).all()
    for name in ("labels.npy", "map.tif"):
        seamline.label(logits[::-1], name, **read)
    with pytest.raises(seamline.Failed, match="no longer holds"):
        labeling.labels
    assert picture._repr_png_() is None


def test_a_legend_that_is_a_dict_gives_the_same_bytes_each_time(scores, tmp_path):
    """N23."""
    for name in ("first.tif", "second.tif"):
        seamline.label(scores, tmp_path / name, **READ)
    assert (tmp_path / "first.tif").read_bytes() == (tmp_path / "second.tif").read_bytes()

"""Inputs that lie just beside a rule for names, units or places, or just beyond what the solver proves."""

import numpy as np
import pytest
import rasterio
import rioxarray
import xarray
import zarr

import seamline

pytestmark = pytest.mark.filterwarnings("ignore")


def write(path, values, names=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    (bands, height, width), place = values.shape, rasterio.Affine(10, 0, 5e5, 0, -10, 4e6)
    with rasterio.open(path, "w", "GTiff", width, height, bands, "EPSG:32633", place, values.dtype, tiled=True) as file:
        file.write(values)
        if names:
            file.descriptions = names
    return path


CASES = {
    "control": (["prob_water", "prob_land"], ["water", "land"]),
    "one band": (["prob_water"], ["land", "water"]),
    "a negation": (["prob_water", "prob_no_water"], ["water", "no_water"]),
    "a shared last word": (["prob_old_forest", "prob_new_forest"], ["old forest", "new forest"]),
    "dotted codes": (["1.11", "11.1"], ["1.11", "11.1"]),
}


@pytest.mark.parametrize(("bands", "classes"), CASES.values(), ids=CASES)
def test_a_swapped_legend_is_refused_whatever_words_the_bands_share(tmp_path, bands, classes):
    values = np.float32([0.9, 0.1])[: len(bands), None, None] * np.ones((20, 30), np.float32)
    model, legend = write(tmp_path / "a.tif", values, bands), [{"name": name} for name in classes]
    seamline.label(model, scores="probabilities", legend={"classes": legend}, threads=1)
    with pytest.raises(seamline.BadInput, match="the legend has"):
        seamline.label(model, scores="probabilities", legend={"classes": legend[::-1]}, threads=1)


def in_place(scores):
    scores /= 255
    return scores


WAYS = {"control": lambda it: it / 255, "in place": in_place, "a copy": lambda it: it.copy(data=it.values / 255)}


@pytest.mark.parametrize("scale", WAYS.values(), ids=WAYS)
def test_bytes_that_were_scaled_to_floats_are_read_as_floats(tmp_path, scale):
    truth = np.zeros((40, 60), int)
    truth[:, 20:], truth[:, 40:], truth[25, :20] = 1, 2, 1
    hard = np.eye(3, dtype=np.uint8)[truth].transpose(2, 0, 1)
    scores = scale(rioxarray.open_rasterio(write(tmp_path / "a.tif", 255 * hard), masked=True).load())
    got, plain = (seamline.label(it, scores="probabilities", threads=1) for it in (scores, scores.values))
    assert np.array_equal(got.labels, plain.labels)


@pytest.mark.parametrize("names", [None, ["water"]], ids=["control", "named"])
def test_a_band_joined_to_its_complement_takes_the_right_legend(tmp_path, names):
    values = np.full((1, 20, 30), 0.1, np.float32)
    values[:, :, :10] = 0.9
    water = rioxarray.open_rasterio(write(tmp_path / "a.tif", values, names))
    with xarray.set_options(keep_attrs=True):
        both = xarray.concat([1 - water, water], "band")
    legend = {"classes": [{"name": "land"}, {"name": "water"}]}
    result = seamline.label(both, scores="probabilities", legend=legend, threads=1)
    assert np.array_equal(result.labels, values[0] > 0.5)


@pytest.mark.parametrize("other", ["field_edges", "field_bounds"], ids=["control", "bounds"])
def test_a_group_of_two_rasters_is_refused_whatever_they_are_called(tmp_path, other):
    chance = np.random.default_rng(0).random((20, 30), np.float32)
    xarray.Dataset({"field_extent": (("y", "x"), chance), other: (("y", "x"), 1 - chance)}).to_zarr(tmp_path / "a.zarr")
    with pytest.raises(seamline.BadInput, match="it has the rasters"):
        seamline.label(tmp_path / "a.zarr", scores="probabilities", threads=1)


@pytest.mark.parametrize("name", ["scores", "1/scores"], ids=["control", "a coarser level"])
def test_a_zarr_array_takes_no_transform_from_further_up_than_its_path_does(tmp_path, name):
    root = zarr.open_group(tmp_path / "a.zarr", mode="w")
    root.attrs.update({"spatial:transform": [10, 0, 5e5, 0, -10, 4e6], "proj:code": "EPSG:32633"})
    logits = np.float32(np.random.default_rng(0).normal(size=(3, 20, 30)))
    array, places = root.create_array(name, data=logits, dimension_names=["band", "y", "x"]), []
    for model, output in (array, "array.tif"), (tmp_path / "a.zarr" / name, "path.tif"):
        seamline.label(model, tmp_path / output, scores="logits", threads=1)
        with rasterio.open(tmp_path / output) as file:
            places.append(file.transform)
    assert places[0] == places[1]


@pytest.mark.parametrize("side", [1024, 6000], ids=["control", "large"])
def test_a_rare_class_in_bytes_is_labeled(tmp_path, side):
    noise = np.uint8(60 * np.random.default_rng(0).random((1, 1000, 1000)) ** 30)
    values = np.tile(noise, (1, 6, 6))[:, :side, :side]
    top, left = 1300 % side, 1900 % side
    values[0, top : top + 40, left : left + 40] = 230
    result = seamline.label(write(tmp_path / "a.tif", values), scores="probabilities", threads=2)
    assert np.count_nonzero(result.labels) == 1600


@pytest.mark.parametrize("columns", [20, 0], ids=["control", "empty"])
def test_a_scene_without_the_class_is_learned_from_beside_others(tmp_path, columns):
    for name, width in ("a", 30), ("b", columns):
        truth = np.zeros((1, 64, 64), np.uint8)
        truth[:, :, :width] = 1
        logits = 8.0 * truth - 5 + np.random.default_rng(0).normal(size=truth.shape)
        write(tmp_path / "scenes" / name / "features.tif", np.uint8(255 / (1 + np.exp(-logits))))
        write(tmp_path / "scenes" / name / "annotations.tif", truth)
    seamline.learn(tmp_path / "scenes", tmp_path / "weights.json", labels=2, scores="probabilities", threads=2)


def test_scenes_of_which_none_shows_its_scale_are_refused(tmp_path):
    truth = np.uint8(np.arange(64) < 30) * np.ones((1, 64, 1), np.uint8)
    for name in "ab":
        noise = np.random.default_rng(0).integers(20, size=truth.shape, dtype=np.uint8)
        write(tmp_path / "scenes" / name / "features.tif", 50 * truth + noise)
        write(tmp_path / "scenes" / name / "annotations.tif", truth)
    with pytest.raises(seamline.BadInput, match="state its scale"):
        seamline.learn(tmp_path / "scenes", labels=2, scores="probabilities", threads=2)


FLAT = {
    "control, a strip in one tile": (0, (8, 400), 0.05, 512),
    "a strip in two tiles": pytest.param(
        0, (8, 400), 0.05, 256, marks=pytest.mark.known_bug("Z17", fails_with="Left contains")
    ),
    "control, a small square": (1, (96, 96), 0.3, 256),
    "a square": pytest.param(
        1, (128, 128), 0.3, 256, marks=pytest.mark.known_bug("Z17", fails_with="'stalled' == 'converged'")
    ),
}


@pytest.mark.parametrize(("seed", "size", "noise", "tile"), FLAT.values(), ids=FLAT)
def test_a_flat_area_of_180_classes_converges_on_the_best(tmp_path, seed, size, noise, tile):
    logits = np.float32(np.random.default_rng(seed).normal(size=(180, *size)) * noise)
    result = seamline.label(write(tmp_path / "a.tif", logits), scores="logits", tile=tile, threads=2)
    assert np.unique(result.labels).tolist() == [logits.sum((1, 2)).argmax()]
    assert result.status == "converged"

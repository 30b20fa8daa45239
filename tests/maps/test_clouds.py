"""A cloud in a series is the same under biases, weights, pins and --hold: no evidence, and edges all the same."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio

import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

HOLE = 255
MAPS = "-o", "maps/{date}.tif"


def write(name, bands, **options):
    return rasters.write(name, bands, photometric="minisblack", **options)


def write_dates(dates):
    return [write(f"{date}.tif", bands) for date, bands in enumerate(dates)]


def write_legend(*classes):
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    return "--legend", "legend.json"


def fields(side, field_side):
    kinds = np.random.default_rng(1).integers(2, size=(side // field_side, side // field_side))
    return np.uint8(kinds.repeat(field_side, 0).repeat(field_side, 1))


def logits_of(truth, lead, seed):
    noise = np.random.default_rng(seed).normal(size=(3, *truth.shape))
    return np.float32(lead * (truth == np.arange(3)[:, None, None]) + noise)


def learn(truth, lead, *options):
    annotated = write("mosaic.tif", logits_of(truth, lead, 2)), "--annotations", write("truth.tif", truth)
    rasters.run("learn", *annotated, *options, "--scores=logits", "--threads=2", "-o", "weights.json")
    return "--weights", "weights.json"


@pytest.mark.parametrize("kind", ["logits", "probabilities"])
def test_no_bias_fills_a_cloud_with_a_class_that_no_date_shows(kind):
    truth, cloud = fields(64, 16), np.zeros((64, 64), bool)
    cloud[8:55, 5:56] = True
    dates = [logits_of(truth, 8, seed) for seed in range(6)]
    dates = dates if kind == "logits" else [np.uint8(255 * rasters.softmax(logits)) for logits in dates]
    inputs = [write(f"{date}.tif", bands, mask=~cloud if date > 1 else None) for date, bands in enumerate(dates)]
    legend = write_legend({"name": "field"}, {"name": "town"}, {"name": "wetland", "bias": 0.5})
    rasters.run("label", *inputs, "--scores", kind, *legend, *MAPS)
    assert (rasters.read("maps/5.tif") == truth)[cloud].mean() > 0.95


@pytest.mark.parametrize("has_guide", [True, False])
def test_a_thin_road_outlasts_a_cloud_under_weights(has_guide):
    truth, cloud = fields(120, 24), np.s_[30:100, 30:100]
    truth[10::24] = truth[11::24] = 2
    guide = ("--guide", write("guide.tif", logits_of(truth, 10, 9))) if has_guide else ()
    lead = 2.5 if has_guide else 5
    weights = learn(truth, lead, *guide)
    dates = np.stack([logits_of(truth, lead, seed) for seed in (3, 4, 5)])
    dates[(1, slice(None), *cloud)] = np.nan
    inputs = write_dates(dates)
    whole = rasters.run("label", *inputs, *weights, *guide, *MAPS)
    for date in range(3):
        assert (rasters.read(f"maps/{date}.tif")[cloud][truth[cloud] == 2] == 2).mean() > 0.9
    tiled = rasters.run("label", *inputs, *weights, *guide, "--tile", 40, "-o", "{date}.npy")
    assert whole["score"] <= tiled["bound"] and tiled["score"] <= whole["bound"]


@pytest.mark.parametrize("has_weights", [True, False])
def test_to_hold_a_cloudy_date_at_its_own_labels_changes_no_score(has_weights):
    truth = fields(72, 12)
    truth[30:42] = 2
    model = learn(truth, 3) if has_weights else ("--scores=logits",)
    model += write_legend({"name": "field", "bias": 0.3}, {"name": "town"}, {"name": "wetland", "bias": -0.4})
    dates = np.stack([logits_of(truth, 3, seed) for seed in (3, 4)])
    dates[0, :, 10:60, 10:60] = np.nan
    label = "label", *write_dates(dates), *model, "--tile", 32, *MAPS
    free, held = rasters.run(*label), rasters.run(*label, "--hold=0")
    assert held["score"] <= free["bound"] + 0.01 and free["score"] <= held["bound"] + 0.01


@pytest.mark.parametrize("merging", [(), ("--min-area", 4)])
def test_the_map_of_change_has_no_data_where_it_would_rest_on_a_label_that_no_map_has(merging):
    dates = np.zeros((3, 3, 30, 40), np.float32)
    dates[0, 0] = dates[1:, 1] = 6
    dates[2, 2, 20:] = 12
    inputs, options = write_dates(dates), ("--scores=logits", "--trust-input", "--tile", 16, *merging, *MAPS)
    rasters.run("label", *inputs[:2], *options, "--aoi", write("west.tif", np.uint8(np.mgrid[:30, :40][1] < 25)))
    rasters.run("label", *inputs, *options, "--hold=0", "--change", "change.tif", "--overwrite")
    assert (rasters.read("maps/0.tif")[:, 25:] == HOLE).all()
    expected = np.full((3, 30, 40), np.nan)
    expected[:, :20, :25], expected[:, 20:] = np.c_[1, 0, 1].T[..., None], np.c_[2, 1, 2].T[..., None]
    with rasterio.open("change.tif") as change:
        np.testing.assert_array_equal(change.read(), expected)
        assert np.isnan(change.nodata)

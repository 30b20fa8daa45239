"""A pin, a rule or a minimum area can force a hopeless class on a pixel. It then costs what the scores say."""

import json
from pathlib import Path

import numpy as np
import pytest

import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

FREE = 255
LOGITS = "--scores=logits", "--trust-input"


def write(name, bands, **options):
    return rasters.write(name, bands, photometric="minisblack", **options)


def write_legend(*classes):
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    return "--legend", "legend.json"


def score_of(labels, logits):
    """With a smoothing of 1."""
    has_data = labels != FREE
    own = np.take_along_axis(logits, np.where(has_data, labels, 0)[None], 0)[0][has_data].sum(dtype=float)
    down = (labels[1:] != labels[:-1]) & has_data[1:] & has_data[:-1]
    return own - down.sum() - ((labels[:, 1:] != labels[:, :-1]) & has_data[:, 1:] & has_data[:, :-1]).sum()


@pytest.mark.parametrize("lead", [88, 100, 103])
def test_a_pin_on_a_subnormal_probability_costs_its_logarithm(lead):
    logits, pins = np.zeros((2, 16, 16), np.float32), np.full((16, 16), FREE, np.uint8)
    logits[0], pins[4:12, 4:12] = lead, 1
    probabilities = rasters.softmax(logits)
    model = write("scores.tif", probabilities), "--scores=probabilities", "--smoothing=1"
    job = jobs.label(*model, "--pins", write("pins.tif", pins))
    assert job.done["score"] == pytest.approx(score_of(job.labels, np.log(probabilities, dtype=float)), abs=0.01)


@pytest.mark.parametrize("kind, least, most", [(np.int32, 0, 1_000_000), (np.int16, -32768, 32767)])
@pytest.mark.parametrize("holes", ["none", "mask", "aoi"])
def test_a_merged_pixel_costs_its_whole_logit_however_far_that_lies_below_the_best(kind, least, most, holes):
    logits, has_data = np.full((3, 40, 300), least, kind), np.ones((40, 300), bool)
    logits[0], has_data[:5, :21] = most, holes == "none"
    for number, (y, x) in enumerate([(8, 8), (15, 16), (20, 255), (39, 299), (31, 270)]):
        logits[:, y, x] = least + number, most, least
    scores = write("scores.tif", logits, mask=has_data if holes == "mask" else None)
    area = ("--aoi", write("aoi.tif", np.uint8(has_data))) if holes == "aoi" else ()
    for tile in 16, 512:
        job = jobs.label(scores, *LOGITS, *area, "--smoothing=1", "--min-area=4", "--tile", tile)
        assert job.done["merged_pixels"] == 5 and job.done["written_score"] == score_of(job.labels, logits)


@pytest.mark.parametrize("smoothing", [0, 1e-7])
@pytest.mark.parametrize("kind, lead", [(np.float32, 5), (np.float32, 8000), (np.int16, 30000)])
def test_a_dear_patch_is_merged_in_any_tiles_however_weak_the_smoothing_is(smoothing, kind, lead):
    logits = np.zeros((2, 64, 64), kind)
    logits[0], logits[:, 20:44, 20:44] = lead, np.c_[0, lead].T[..., None]
    legend = write_legend({"name": "field"}, {"name": "town", "smoothing": 0.3})
    for tile in 256, 8:
        options = "--smoothing", smoothing, "--min-area=600", "--tile", tile
        job = jobs.label(write("scores.tif", logits), *LOGITS, *legend, *options)
        assert not job.labels.any()
        assert job.done["written_score"] == pytest.approx(logits[0].sum(dtype=float))


def test_a_series_takes_a_legend_with_factors_without_smoothing():
    inputs = [write(f"{date}.tif", rasters.speckled(date, 20, 20, classes=2, parcel=5)[1]) for date in range(2)]
    legend = write_legend({"name": "field"}, {"name": "town", "smoothing": 0.3})
    assert rasters.run("label", *inputs, *LOGITS, *legend, "--smoothing=0", "-o", "{date}.npy")["status"] == "converged"


@pytest.mark.parametrize("kind, smoothing", [(np.int16, 0), (np.int32, 1)])
def test_the_confidence_is_1_at_a_pin_on_the_least_whole_logit(kind, smoothing):
    logits, pins = np.zeros((20, 16, 16), kind), np.full((16, 16), FREE, np.uint8)
    logits[0], logits[1], pins[8, 8] = 10, -32768, 1
    model = write("scores.tif", logits), *LOGITS, "--smoothing", smoothing, "--pins", write("pins.tif", pins)
    rasters.run("label", *model, "-o", "map.tif", "--confidence", "confidence.tif")
    assert rasters.read("map.tif")[8, 8] == 1 and rasters.read("confidence.tif")[8, 8] == 1


@pytest.mark.parametrize("kind, lead", [(np.int16, 10_000), (np.int32, 1_000_000), (np.float32, 2000)])
@pytest.mark.parametrize("surer", [0, 1])
def test_of_two_dates_that_break_a_rule_the_less_sure_gives_way_however_sure_it_is(kind, lead, surer):
    dates = np.zeros((2, 2, 8, 8), kind)
    dates[0, 0] = dates[1, 1] = lead
    dates[surer, surer] += 100
    inputs = [write(f"{date}.tif", logits) for date, logits in enumerate(dates)]
    legend = write_legend({"name": "town", "never_becomes": "water"}, {"name": "water"})
    done = rasters.run("label", *inputs, *LOGITS, *legend, "-o", "{date}.npy")
    assert all((np.load(f"{date}.npy") == surer).all() for date in range(2))
    assert done["score"] == pytest.approx(64 * (lead + 100))

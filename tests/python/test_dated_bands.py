"""A date or a version in the name of a band is no part of its class."""

import numpy as np
import pytest
import rasterio

from rasters import refusal, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

TRUTH = np.tile(np.arange(64) < 30, (64, 1))
LOGIT = np.float32(4 * TRUTH - 2 + np.random.default_rng(0).normal(size=TRUTH.shape))
PAIRS = [
    ("water_2023", "water_2024"),
    ("water2023", "water2024"),
    ("water_2023-May-01", "water_2023-Jun-01"),
    ("water_v1", "water_v2"),
    ("water v1.2", "water2024v3"),
    ("water_may", "water_may_2024"),
    ("water_2023_may", "water_june"),
    ("water_2023q1", "water_2024_Q2"),
]


def named(name):
    with rasterio.open(write(f"{name}.tif", LOGIT), "r+") as file:
        file.descriptions = [name]
    return f"{name}.tif"


def labeling(first, later):
    truth = write("truth.tif", np.uint8(TRUTH))
    run("learn", named(first), "--annotations", truth, "--scores", "logits", "-o", "w.json", "--threads", 1)
    return "label", named(later), "--weights", "w.json", "-o", "map.npy", "--threads", 1


@pytest.mark.parametrize("first, later", PAIRS)
def test_weights_for_one_band_take_a_later_one_of_that_class(first, later):
    run(*labeling(first, later))


@pytest.mark.parametrize(
    "first, later",
    [
        ("water2023", "trees2023"),
        ("water_v1", "trees_v1"),
        ("winter_wheat_2023", "spring_wheat_2023"),
        ("habitat3110", "habitat3130"),
        ("mar", "bosque"),
        ("pm10", "pm25"),
    ],
)
def test_a_date_does_not_hide_another_class(first, later):
    assert later in refusal(*labeling(first, later))

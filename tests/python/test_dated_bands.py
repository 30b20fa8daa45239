"""A date or a version in the name of a band is no part of its class."""

import numpy as np
import pytest
import rasterio

from rasters import run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

TRUTH = np.tile(np.arange(64) < 30, (64, 1))
LOGIT = np.float32(4 * TRUTH - 2 + np.random.default_rng(0).normal(size=TRUTH.shape))
REFUSED = [("water2023", "water2024"), ("water_2023-May-01", "water_2023-Jun-01"), ("water_v1", "water_v2")]


def named(name):
    with rasterio.open(write(f"{name}.tif", LOGIT), "r+") as file:
        file.descriptions = [name]
    return f"{name}.tif"


@pytest.mark.parametrize(
    "first, later",
    [("water_2023", "water_2024"), *(pytest.param(*it, marks=pytest.mark.known_bug("X483")) for it in REFUSED)],
)
def test_weights_for_one_band_take_a_later_one_of_that_class(first, later):
    truth = write("truth.tif", np.uint8(TRUTH))
    run("learn", named(first), "--annotations", truth, "--scores", "logits", "-o", "w.json", "--threads", 1)
    run("label", named(later), "--weights", "w.json", "-o", "map.npy", "--threads", 1)

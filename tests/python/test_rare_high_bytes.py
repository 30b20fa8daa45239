"""A small object is no stray byte."""

import numpy as np
import pytest

from rasters import run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

RANDOM, SHAPE, BUG = np.random.default_rng(0), (256, 256), pytest.mark.known_bug("X486")
GROUNDS = {
    "low": RANDOM.normal(10, 5, SHAPE),
    "unsure": RANDOM.normal(30, 12, SHAPE),
    "votes": 255 * RANDOM.binomial(8, 0.03, SHAPE) / 8,
}


@pytest.mark.parametrize("ground", ["low", pytest.param("unsure", marks=BUG), pytest.param("votes", marks=BUG)])
def test_one_car_is_labeled(ground):
    values = np.uint8(GROUNDS[ground].clip(0, 255))
    values[100:103, 100:103] = 223
    run("label", write("a.tif", values), "--scores", "probabilities", "--smoothing", 0, "-o", "a.npy", "--threads", 1)
    assert np.load("a.npy")[101, 101] == 1

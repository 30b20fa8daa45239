"""A small object is no stray byte."""

import numpy as np
import pytest
from scipy import ndimage

from rasters import refusal, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

RANDOM, SHAPE = np.random.default_rng(0), (256, 256)
GROUNDS = {
    "low": RANDOM.normal(10, 5, SHAPE),
    "unsure": RANDOM.normal(30, 12, SHAPE),
    "votes": 255 * RANDOM.binomial(8, 0.03, SHAPE) / 8,
}
SHADED = [[201, 223, 205], [219, 247, 228], [200, 214, 208]]


def labeling(ground, car):
    values = np.uint8(ground.clip(0, 255))
    values[100:103, 100:103] = car
    return "label", write("a.tif", values), "--scores", "probabilities", "--smoothing", 0, "-o", "a.npy", "--threads", 1


@pytest.mark.parametrize("ground, car", [("low", 223), ("low", SHADED), ("votes", 223)])
def test_one_car_is_labeled(ground, car):
    run(*labeling(GROUNDS[ground], car))
    assert np.load("a.npy")[101, 101] == 1


@pytest.mark.parametrize("car", [223, SHADED])
def test_a_small_patch_on_unsure_ground_has_two_meanings(car):
    """It is also percent with a flag that may have been resampled, and then over 2,000 pixels have the class."""
    command = labeling(GROUNDS["unsure"], car)
    assert (GROUNDS["unsure"] >= 51).sum() > 2000 and "state its scale" in refusal(*command)
    run(*command, "--trust-input")
    assert np.load("a.npy").sum() == 9


@pytest.mark.parametrize("side", [2, 3, 6])
@pytest.mark.parametrize("flag", [200, 255])
@pytest.mark.parametrize("ground", ["sure", "doubtful", "unsure"])
def test_percent_with_a_resampled_flag_is_refused(ground, flag, side):
    field = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=SHAPE), 6)
    logits = {"sure": 4 * field / field.std(), "doubtful": 1.2 * field / field.std() - 1}
    percent = np.round(100 / (1 + np.exp(-logits[ground])) if ground in logits else GROUNDS[ground].clip(0, 100))
    percent[100 : 100 + side, 100 : 100 + side] = flag
    percent[90:120, 90:120] = np.round(ndimage.shift(percent, (0.3, 0.4), order=1))[90:120, 90:120]
    assert "0.01" in refusal(*labeling(percent, percent[100:103, 100:103]))


@pytest.mark.parametrize("flag", [200, 204, 250, SHADED])
@pytest.mark.parametrize("voters, most", [(9, 100), (11, 100), (20, 95)])
def test_votes_in_percent_with_flags_are_refused(voters, most, flag):
    votes = np.round(100 * np.random.default_rng(0).integers(voters + 1, size=SHAPE) / voters)
    assert "0.01" in refusal(*labeling(votes.clip(0, most), flag))

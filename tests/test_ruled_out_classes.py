"""A class that a network's logits rule out stays out, whatever weights or the filter make of the other scores."""

import numpy as np
import pytest

from lands import land, learn_correction, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

WEIGHTS = ("--guide", "scenes/a/guide.tif", "--weights", "weights.json")


@pytest.mark.parametrize("mask", [-np.inf, np.inf, -1e9, -9999])
def test_weights_keep_to_a_mask_in_the_logits(mask):
    truth, logits, image = land(side=96)
    learn_correction(truth, logits, image)
    logits[0, :41, 7:] = mask
    write("masked.tif", logits)
    run("label", "masked.tif", *WEIGHTS, "--tile", 40, "-o", "map.npy")
    assert ((np.load("map.npy")[:41, 7:] == 0) == (mask > 0)).all()
    assert (np.load("map.npy") == truth)[64:].mean() > 0.9
    run("marginals", "masked.tif", *WEIGHTS, "-o", "beliefs.npy")
    assert abs(np.load("beliefs.npy")[:41, 7:, 0] - (mask > 0)).max() < 1e-4


@pytest.mark.parametrize("bands", [1, 2])
def test_after_the_filter_no_smoothing_fills_in_a_class_that_is_ruled_out(bands):
    logits = np.float32([0, 4])[:, None, None] + np.float32(np.random.default_rng(0).normal(0, 0.1, (2, 48, 48)))
    logits[1, 5::9, 3::7] = -np.inf
    options = ("--guide", write("guide.tif", land(side=48)[2]), "--filter", "--smoothing", 5)
    run("label", write("masked.tif", logits[-bands:]), "--scores", "logits", *options, "-o", "map.npy")
    assert np.array_equal(np.load("map.npy"), logits.argmax(0))

"""Only the user can tell an image with a band for each class from a network's scores."""

import numpy as np
import pytest

from rasters import refusal, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


@pytest.mark.parametrize("is_standardised", [False, True])
def test_an_image_without_one_of_its_classes_is_labeled_on_the_users_word(is_standardised):
    truth = np.uint8(np.tile(np.arange(64) // 22, (64, 1)))
    colours = np.array([[200, 150, 110, 120], [50, 150, 50, 150], [30, 60, 140, 20]])
    image = colours[truth].transpose(2, 0, 1) + 10 * np.random.default_rng(0).normal(size=(4, 64, 64))
    if is_standardised:
        image = (image - image.mean((1, 2), keepdims=True)) / image.std((1, 2), keepdims=True)
    write("image.tif", np.float32(image))
    run("learn", "image.tif", "--annotations", write("truth.tif", truth), "--labels", 4, "-o", "w.json", "--threads", 1)
    label = ("label", "image.tif", "--weights", "w.json", "-o", "map.npy", "--threads", 1)
    assert "If they are not, give --trust-input" in refusal(*label)
    run(*label, "--trust-input")
    assert (np.load("map.npy") == truth).mean() > 0.99

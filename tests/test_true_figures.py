"""Beliefs, confidences and digests are those of the user's model, and show nothing of the solver's own steps."""

import numpy as np
import pytest

import rasters
from lands import land, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def test_filtered_beliefs_of_many_classes_do_not_depend_on_the_type_of_the_file():
    _, logits, image = land(side=32, lead=6)
    probabilities = np.zeros((180, 32, 32))
    probabilities[:3] = np.rint(255 * rasters.softmax(logits))
    options = ("--scores", "probabilities", "--guide", write("guide.tif", image), "--filter")
    for kind in "uint8", "uint16":
        run("marginals", write(f"{kind}.tif", probabilities.astype(kind)), *options, "-o", f"{kind}.npy")
    assert abs(np.load("uint8.npy") - np.load("uint16.npy")).max() < 0.001

"""A call takes the weights that it is given, whatever becomes of their file."""

import dask.array
import numpy as np
import pytest

import jobs
import rasters
import seamline


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
@pytest.mark.parametrize("when", [pytest.param("before", id="control"), "during"])
def test_a_call_labels_with_the_weights_that_it_was_given(tmp_path, when):
    truth, features = rasters.speckled(1, 64, 64, 3, 8)
    weights = seamline.learn([seamline.Scene(features, truth)], tmp_path / "weights.json", labels=3)
    free = np.full((64, 64), 255, np.uint8)
    free[0, 0] = truth[0, 0]
    expected = seamline.label(features, weights=weights, pins=free)

    seamline.Scene(features, (truth + 1) % 3).save(tmp_path / "scenes/a")
    retrain = lambda: jobs.succeed("learn", tmp_path / "scenes", "--labels", 3, "-o", tmp_path / "weights.json")

    def slow_pins(block):
        if when == "during":
            retrain()
        return block

    if when == "before":
        retrain()
    pins = dask.array.from_array(free).map_blocks(slow_pins, meta=free[:0, :0])
    found = seamline.label(features, weights=weights, pins=pins)
    assert (found.labels != expected.labels).mean() == 0

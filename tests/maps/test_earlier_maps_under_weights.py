"""A map that an earlier release made under weights can be updated."""

import os

import numpy as np
import pytest
import rasterio

import jobs
import rasters


@pytest.mark.skipif("SEAMLINE_PARENT_BIN" not in os.environ, reason="needs the program of 34e2d569")
@pytest.mark.parametrize("names", [["water", "trees", "urban"], None], ids=["named", "unnamed"])
def test_an_earlier_map_under_weights_can_be_updated(tmp_path, monkeypatch, names):
    truth, logits = rasters.speckled(1, 60, 60, 3, 12)
    scores, weights = rasters.write(tmp_path / "logits.tif", logits), tmp_path / "weights.json"
    if names:
        with rasterio.open(scores, "r+") as file:
            file.descriptions = names
    label = "label", scores, "--weights", weights, "--threads", 1, "-o", tmp_path / "map.tif"
    with monkeypatch.context() as patch:
        patch.setenv("SEAMLINE_BIN", os.environ["SEAMLINE_PARENT_BIN"])
        annotations = rasters.write(tmp_path / "truth.tif", truth)
        jobs.succeed("learn", scores, "--annotations", annotations, "--scores", "logits", "--threads", 1, "-o", weights)
        jobs.succeed(*label)
    jobs.succeed(*label, "--update", "--pins", rasters.write(tmp_path / "pins.tif", np.ones((9, 9), np.uint8)))

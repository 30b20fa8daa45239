"""The result of an update that was submitted from Python."""

import numpy as np
import pytest

import seamline


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
@pytest.mark.parametrize("names_it", [True, pytest.param(False, marks=pytest.mark.known_bug("U505"))])
def test_a_submitted_update_has_a_result(up, tmp_path, names_it):
    client, out = seamline.Client(up(3, "--allow-write", tmp_path).folder), tmp_path / "map.tif"
    logits, pins = np.random.default_rng(1).normal(size=(4, 64, 64)), np.full((64, 64), 255, np.uint8)
    pins[:10, :10] = 1
    client.submit(logits, output=out, scores="logits").result()
    job = client.submit(logits, output=out, scores="logits", pins=pins, update=True)
    assert job.result(out if names_it else None).digest == job.status()["done"]["digest"]

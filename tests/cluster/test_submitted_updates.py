"""The result of an update that was submitted from Python."""

import numpy as np
import pytest

import seamline


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
@pytest.mark.parametrize(
    ("ending", "codes"),
    [("tif", (0, 1, 2, 3)), ("vrt", (10, 20, 255, 300)), ("zarr", (10, 20, 30, 40)), ("npy", (0, 1, 2, 3))],
)
def test_a_submitted_update_has_a_result(up, tmp_path, ending, codes):
    client, out = seamline.Client(up(3, "--allow-write", tmp_path).folder), tmp_path / f"map.{ending}"
    logits, pins = np.random.default_rng(1).normal(size=(4, 64, 64)), np.full((64, 64), codes[2], np.uint16)
    logits[:, 50:, 50:] = np.nan
    pins[:10] = codes[1]
    legend = {"classes": [{"name": f"class {code}", "value": code} for code in codes]}
    how = {"scores": "logits", "legend": legend}
    client.submit(logits, output=out, **how).result()
    job = client.submit(logits, output=out, pins=pins, update=True, **how)
    result, expected = job.result(), seamline.label(logits, pins=pins, **how).labels
    assert result.digest == job.result(out).digest == job.status()["done"]["digest"]
    assert result.labels.dtype == expected.dtype and np.array_equal(result.labels, expected)
    assert np.array_equal(job.fetch().labels, expected)

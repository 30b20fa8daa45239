"""Pins and an earlier map give their classes to pixels whose scores have no data."""

import json

import numpy as np
import pytest
import zarr

import jobs
import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

CLOUD = np.s_[20:60, 30:90]


@pytest.fixture
def before(in_a_new_folder):
    """Last year's map, with a thin road. This year's scores lack the cloud."""
    truth, logits = rasters.speckled(1, 80, 100, parcel=9)
    logits[:, 20:60, 30:90], truth[40], truth[25:30, 35:40] = np.nan, 4, 255
    rasters.write("logits.tif", logits)
    rasters.write("before.tif", truth)
    return truth


@pytest.mark.parametrize("flag", ["--pins", "--previous"])
def test_a_cloud_is_filled_whatever_the_smoothing_and_the_bias(before, flag):
    with open("legend.json", "w") as file:
        json.dump({"classes": [{"name": f"c{label}", "bias": 3 * (label == 2)} for label in range(5)]}, file)
    options = "--scores", "logits", "--smoothing", 5, "--legend", "legend.json", "--confidence", "sure.tif"
    rasters.run("label", "logits.tif", *options, flag, "before.tif", "-o", "map.tif")
    assert (rasters.read("map.tif") == before)[CLOUD].all()
    confidence = 1 if flag == "--pins" else np.exp(3.0 * (before == 2)) / (np.exp(3) + 4)
    wanted = np.where(before == 255, np.nan, confidence)[CLOUD]
    assert rasters.read("sure.tif")[CLOUD] == pytest.approx(wanted, abs=2e-4, nan_ok=True)


@pytest.mark.parametrize("flag, belief", [("--pins", 1), ("--previous", np.e / (np.e + 4))])
def test_marginals_fill_it_too(before, flag, belief):
    jobs.succeed("marginals", "logits.tif", *rasters.LOGITS, flag, "before.tif", "-o", "beliefs.npy")
    own = np.take_along_axis(np.load("beliefs.npy"), before[..., None] % 5, 2)[..., 0]
    assert own[CLOUD] == pytest.approx(np.where(before == 255, np.nan, belief)[CLOUD], abs=1e-3, nan_ok=True)


@pytest.mark.parametrize("flag", ["--pins", "--previous"])
def test_ground_that_no_file_of_a_mosaic_covers_is_filled(flag):
    logits, given = np.zeros((2, 40, 2100), np.float32), np.full((40, 2100), 255, np.uint8)
    logits[0], given[10:20, 1100:1300] = 2, 1
    mosaic = rasters.write_mosaic("logits.vrt", logits, [], [30, 2070], leave_out=[1], nodata=np.nan)
    rasters.write("given.tif", given, nodata=255, tiled=True, sparse_ok=True)
    rasters.run("label", mosaic, *rasters.LOGITS, "--trust-input", flag, "given.tif", "-o", "map.zarr")
    assert (zarr.open("map.zarr")["labels"][:, 30:2070] == given[:, 30:2070]).all()

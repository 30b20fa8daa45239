"""The later item lies on top in every window, and what an asset states counts as if its file had stated it."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
import rasterio
from rasterio.transform import Affine
from rasterio.warp import transform_bounds

import rasters
from rasters import refusal, run, write

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

JOB = "--threads", 2, "--overwrite", "-o", "map.tif"
CORNER = Affine(10, 0, 500_000, 0, -10, 5_000_000)
NAMES = ["water", "forest", "crop"]


def item(href, minute=0, like=None, **stated):
    with rasterio.open(like or href) as file:
        box = transform_bounds(file.crs, 4326, *file.bounds)
    properties = {"datetime": f"2026-01-01T00:{minute:02}:00Z"}
    return {
        "type": "Feature",
        "id": href,
        "bbox": box,
        "properties": properties,
        "assets": {"a": {"href": href, **stated}},
    }


def save(*items):
    Path("items.json").write_text(json.dumps({"type": "FeatureCollection", "features": items}))
    return "items.json"


@pytest.mark.parametrize("seed", range(4))
def test_the_latest_file_with_data_lies_on_top_at_each_pixel_whatever_the_window(seed):
    rng, count = np.random.default_rng(seed), 40
    write("grid.tif", np.zeros((100, 1500), np.uint8), transform=CORNER)
    expected, items = np.full((100, 1500), 255), []
    for number in range(count):
        top, left, grid = rng.integers(60), rng.integers(100) + 1300 * rng.integers(2), rng.integers(3)
        values = np.where(np.arange(count)[:, None, None] == number, 255, np.zeros((40, 40))).astype(np.uint8)
        values[:, 10:20, 10:20] = 0
        place = CORNER @ Affine.translation(left + grid / 8, top)
        items.append(item(write(f"{number}.tif", values, transform=place, photometric="minisblack"), number))
        expected[top : top + 40, left : left + 40][values[number] > 0] = number
    Path("files.txt").write_text("\n".join(entry["id"] for entry in items))
    job = "--scores", "probabilities", "--smoothing", 0, "--like", "grid.tif", *JOB
    for name in save(*items), "files.txt":
        for words, columns in ((), 1500), (("--window", "0,0,100x120"), 120):
            run("label", name, *job, *words)
            assert (rasters.read("map.tif") == expected[:, :columns]).all()


def test_files_of_one_grid_stay_joined_unless_a_file_lies_between_them():
    """The seam between two files of a layer is mixed, so it shows whether they are joined."""
    logits = rasters.speckled(0, 20, 40, 3)[1]
    write("grid.tif", np.zeros((80, 400), np.uint8), transform=CORNER @ Affine.scale(0.25))
    west = write("west.tif", logits[:, :, :20], transform=CORNER)
    east = write("east.tif", logits[:, :, 20:], transform=CORNER @ Affine.translation(20, 0))
    other = write("other.tif", logits[:, :, :20], transform=CORNER @ Affine.translation(30.5, 0))
    job = "--scores", "logits", "--smoothing", 0, "--like", "grid.tif", *JOB
    orders = [west, other, east], [other, west, east]
    scores = [run("label", save(*map(item, files, range(3))), *job)["score"] for files in orders]
    assert scores[0] == scores[1]


@pytest.mark.parametrize("href", ["bare.tif", "bare.vrt", "bare.zarr"])
@pytest.mark.parametrize("words", [(), ("--bands", "3,1"), ("--crs", "EPSG:3035", "--resolution", 0.4)])
def test_all_that_an_asset_states_counts_as_if_its_file_had(href, words):
    logits = np.int16(100 * rasters.speckled(0, 60, 60, 3)[1])
    logits[:, :9] = -32000
    subprocess.run(["gdalbuildvrt", "-q", "bare.vrt", write("bare.tif", logits)], check=True)
    rasters.as_xarray(logits).to_zarr("bare.zarr")
    with rasterio.open(write("full.tif", logits, nodata=-32000), "r+") as raster:
        raster.scales, raster.descriptions = [0.01, 0.02, 0.03], NAMES
    stated = {
        "raster:bands": [{"scale": scale, "nodata": -32000} for scale in (0.01, 0.02, 0.03)],
        "eo:bands": [{"name": name} for name in NAMES],
    }
    found = []
    for name in "full.tif", save(item(href, like="bare.tif", **stated)):
        done = run("label", name, "--scores", "logits", *words, *JOB)
        with rasterio.open("map.tif") as made:
            names = {key: name for key, name in (made.tags() | made.tags(1)).items() if key.startswith("CLASS_")}
        found.append((done["digest"], done["score"], names))
    assert found[0] == found[1] and "crop" in found[0][2].values()


@pytest.mark.parametrize("key", ["bands", "eo:bands"])
def test_items_that_name_their_bands_in_two_orders_are_refused(key):
    logits = rasters.speckled(0, 20, 20, 3)[1]
    files = [write(f"{left}.tif", logits, transform=CORNER @ Affine.translation(left, 0)) for left in (0, 20)]

    def job(*orders):
        items = (item(file, **{key: [{"name": name} for name in names]}) for file, names in zip(files, orders))
        return "label", save(*items), "--scores", "logits", *JOB

    assert "water" in refusal(*job(NAMES, NAMES[::-1]))
    assert run(*job(NAMES, NAMES))["digest"] == run(*job(["b1", "b2", "b3"], NAMES))["digest"]

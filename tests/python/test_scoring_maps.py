"""The figures of a map count its own pixels with data, against its own truth."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import rasterio

import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def figures(*words):
    return json.loads(subprocess.check_output([sys.executable, "-m", "seamline", *words, "--json"]))


def test_one_layer_is_the_truth_of_several_maps():
    ring = [[500_000 + x, 4_000_000 - y] for x, y in [(0, 0), (96, 0), (96, 20), (0, 20), (0, 0)]]
    field = {"type": "Feature", "properties": {"class": 1}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
    crs = {"type": "name", "properties": {"name": "EPSG:32617"}}
    Path("truth.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": [field]}))
    for name, left in ("west.tif", 0), ("east.tif", 36):
        labels = np.tile(np.uint8(left + np.arange(60) >= 30), (20, 1))
        rasters.write(name, labels, crs="EPSG:32617", transform=rasterio.Affine(1, 0, 500_000 + left, 0, -1, 4e6))
    scores = figures("evaluate", "west.tif", "truth.geojson", "east.tif", "truth.geojson")
    assert (scores["annotated_pixels"], scores["accuracy"]) == (2 * 20 * 60, 0.75)


@pytest.mark.parametrize("margin", [0, 300])
def test_no_data_is_neither_a_patch_nor_a_part_of_the_megapixel(margin):
    truth = np.uint8([[0, 1], [1, 0]]).repeat(50, 0).repeat(50, 1)
    framed = rasters.write("framed.tif", np.pad(truth, (0, margin), constant_values=255), nodata=255)
    assert figures("evaluate", framed, rasters.write("truth.tif", truth))["patches"] == pytest.approx(400)

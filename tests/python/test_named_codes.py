"""A raster of codes that names its classes is never read under another legend's codes."""

import json
import shutil
import subprocess
import sys
import unicodedata
from pathlib import Path

import numpy as np
import pytest
import rasterio

NAMES = ["water", "forêt", "soil"]
pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def run(words):
    return subprocess.run([sys.executable, "-m", "seamline", *words.split()], capture_output=True, text=True)


def works(words):
    ended = run(words)
    assert ended.returncode == 0, ended.stderr


def is_refused(words, cause='"water" has the code'):
    ended = run(words)
    assert ended.returncode == 2 and cause in ended.stderr, (words, ended.stderr)


def network(name, classes, west=0):
    """The command that labels its scores."""
    place = rasterio.Affine(1, 0, west, 0, -1, 5000)
    with rasterio.open(f"{name}-logits.tif", "w", "GTiff", 32, 32, 3, "EPSG:32618", place, "float32") as file:
        file.write(np.random.default_rng(0).normal(0, 9, (3, 32, 32)))
    Path(f"{name}.json").write_text(json.dumps({"classes": [{"name": it} for it in classes]}))
    return f"label {name}-logits.tif --scores logits --legend {name}.json"


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_a_map_whose_classes_have_other_codes_is_refused_in_every_role(ending):
    old = f"old.{ending}"
    works(f"{network('old', NAMES)} -o {old}")
    works(f"{network('same', ['Water', 'wood', 'soil'])} --previous {old} -o same.tif")
    works(f"evaluate same.tif {old}")
    new = network("new", ["soil", "forêt", "Water"])
    works(f"{new} -o new.tif")
    is_refused(f"{new} --previous {old} -o out.tif")
    is_refused(f"{new} --pins {old} -o out.tif")
    is_refused(f"learn new-logits.tif --annotations {old} --legend new.json -o weights.json")
    is_refused(f"evaluate new.tif {old}")
    is_refused(f"evaluate {old} same.tif --legend new.json")
    is_refused(f"areas {old} --legend new.json")


def test_so_is_a_mosaic_of_maps_that_code_their_classes_differently():
    works(f"{network('west', NAMES[::-1])} -o map-1.tif")
    works(f"{network('east', NAMES, west=32)} -o map-2.tif")
    is_refused("areas map-*.tif")


def test_a_geotiff_names_its_classes_without_its_sidecar():
    works(f"{network('old', NAMES)} -o old.tif")
    shutil.copy("old.tif", "sent.tif")
    is_refused(f"{network('new', NAMES[::-1])} --pins sent.tif -o out.tif")


def test_a_group_whose_accent_is_encoded_in_two_ways_is_not_taken_for_two():
    label = network("new", NAMES)
    groups = ["forêt", unicodedata.normalize("NFD", "forêt"), "sol"]
    classes = [{"name": name, "group": group} for name, group in zip("abc", groups, strict=True)]
    Path("new.json").write_text(json.dumps({"classes": classes}))
    is_refused(f"{label} -o out.tif", "spell them alike")

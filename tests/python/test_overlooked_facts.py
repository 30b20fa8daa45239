"""No file of an input is passed over, and no map loses its place or its classes on the way in."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import rasterio
import rioxarray

import seamline
from rasters import TRANSFORM, speckled, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

TRUTH, LOGITS = speckled(1, 100, 100, 3)
CLASSES = [{"name": name} for name in ("water", "oak", "grass")]
LATIN_1 = "Münster".encode("latin-1")


def label(model, *output, classes=CLASSES, **options):
    return seamline.label(model, *output, scores="logits", legend={"classes": classes}, **options)


def test_a_result_keeps_its_place():
    may = label(write("may.tif", LOGITS))
    write("truth.tif", np.roll(TRUTH, -40, 1), transform=TRANSFORM @ TRANSFORM.translation(40, 0))
    assert seamline.evaluate(may, "truth.tif")["accuracy"] > 0.99
    beliefs = seamline.marginals("may.tif", scores="logits")
    assert seamline.label(beliefs, scores="probabilities").geotransform == may.geotransform
    assert (label(LOGITS, pins=may).labels == may.labels).all()
    seamline.learn([seamline.Scene(LOGITS, may)], labels=3, max_rounds=1)


@pytest.mark.parametrize("door", ["rioxarray", "rasterio", "a result", "an xarray's result"])
def test_an_earlier_map_with_other_codes_is_refused(door):
    label(write("scores.tif", LOGITS), "may.tif")
    may = {
        "rioxarray": lambda: rioxarray.open_rasterio("may.tif"),
        "rasterio": lambda: rasterio.open("may.tif"),
        "a result": lambda: label(LOGITS),
        "an xarray's result": lambda: label(rioxarray.open_rasterio("scores.tif")),
    }[door]()
    assert label("scores.tif", previous=may).digest == label("scores.tif", previous="may.tif").digest
    with pytest.raises(seamline.BadInput, match="has the code"):
        label(write("june.tif", LOGITS[::-1]), classes=CLASSES[::-1], previous=may)


def test_a_recoded_array_is_told_of_its_attributes():
    label(write("scores.tif", LOGITS), "may.tif")
    june, recoded = write("june.tif", LOGITS[::-1]), 2 - rioxarray.open_rasterio("may.tif")
    with pytest.raises(seamline.BadInput, match="attributes"):
        label(june, classes=CLASSES[::-1], previous=recoded)
    assert label(june, classes=CLASSES[::-1], previous=recoded.drop_attrs(deep=False)).converged


def test_a_tile_whose_name_is_not_utf8_is_refused():
    os.mkdir("tiles")
    for column in range(2):
        write(f"tiles/{column}.tif", LOGITS, transform=TRANSFORM @ TRANSFORM.translation(100 * column, 0))
    Path(os.fsdecode(b"tiles/" + LATIN_1 + b".txt")).touch()
    assert label("tiles/*.tif").labels.shape == (100, 200)
    os.rename(b"tiles/1.tif", b"tiles/" + LATIN_1 + b".tif")
    with pytest.raises(seamline.BadInput, match=r"nster\.tif.*not UTF-8"):
        label("tiles/*.tif")


@pytest.mark.parametrize("folder", [b"scenes/", b"scenes/2024/"])
def test_a_scene_whose_name_is_not_utf8_is_refused(folder):
    for scene in "ab":
        os.makedirs(f"scenes/{scene}")
        write(f"scenes/{scene}/features.tif", LOGITS)
        write(f"scenes/{scene}/annotations.tif", TRUTH)
    os.makedirs(folder + b"empty " + LATIN_1)
    seamline.learn("scenes", labels=3, max_rounds=1)
    os.rename(b"scenes/b", folder + LATIN_1)
    with pytest.raises(seamline.BadInput, match="nster.*not UTF-8"):
        seamline.learn("scenes", labels=3, max_rounds=1)


def test_a_world_file_counts_in_any_capitals():
    write("SCENE.TIF", LOGITS, crs=None, transform=None)
    Path("Scene.tfw").write_text("1\n0\n0\n-1\n500000.5\n4000000.5\n")
    assert label("SCENE.TIF").geotransform == rasterio.open("SCENE.TIF").transform.to_gdal()


def test_a_scene_with_two_vector_files_is_refused():
    os.makedirs("scenes/a")
    write("scenes/a/features.tif", LOGITS)
    for ending in "geojson", "gpkg":
        Path(f"scenes/a/annotations.{ending}").touch()
    command = [sys.executable, "-m", "seamline", "learn", "scenes", "--labels", "3", "-o", "weights.json"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 2 and "both annotations.geojson and annotations.gpkg" in done.stderr

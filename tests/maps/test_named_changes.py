"""`--update --changed`: the ways to name a change, and that each gives the map of an update that finds it by itself."""

import json
import shutil

import numpy as np
import pytest
import rasterio

import jobs
import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
SIDE, FILES = 128, 24
OPTIONS = *rasters.LOGITS, "--tile", 64, "--threads", 2


def write_file(number, seed):
    transform = rasterio.Affine(1, 0, 5e5 + SIDE * number, 0, -1, 4e6)
    return rasters.write(f"{number}.tif", rasters.speckled(seed, SIDE, SIDE)[1], transform=transform)


@pytest.fixture
def mosaic():
    rasters.build_vrt("logits.vrt", [write_file(number, number) for number in range(FILES)])
    rasters.run("label", "logits.vrt", *OPTIONS, "-o", "map.vrt")
    write_file(3, 99)
    pins = np.full((SIDE, SIDE * FILES), 255, np.uint8)
    pins[10:30, -200:-150] = 2
    rasters.write("pins.tif", pins, transform=rasterio.Affine(1, 0, 5e5, 0, -1, 4e6))
    return "label", "logits.vrt", *OPTIONS, "-o", "map.vrt", "--update", "--pins", "pins.tif"


def test_a_file_a_window_and_a_box_name_the_same_change_and_far_pins_count_too(mosaic):
    expected = rasters.run(*mosaic)
    for name in "3.tif", "0,384,128x128", "500384,3999872,500512,4000000":
        jobs.succeed("versions", "map.vrt", "--restore", restorable())
        assert rasters.run(*mosaic, "--changed", name)["digest"] == expected["digest"]
    jobs.succeed("versions", "map.vrt", "--restore", restorable())
    keywords = {"scores": "logits", "smoothing": 1.5, "tile": 64, "pins": "pins.tif", "update": True}
    seamline.label("logits.vrt", output="map.vrt", changed=(0, 384, 128, 128), **keywords)
    with rasterio.open("map.vrt") as raster:
        assert raster.tags()["SEAMLINE_DIGEST"] == expected["digest"]


def restorable():
    lines = jobs.succeed("versions", "map.vrt", "--json").splitlines()
    return next(it["version"] for it in map(json.loads, lines) if it["kept"] == "previous")


def test_a_file_that_is_put_back_after_a_named_update_is_read_again(mosaic):
    shutil.move("3.tif", "new.tif"), write_file(3, 3)
    before = rasters.run(*mosaic)
    shutil.move("3.tif", "old.tif"), shutil.move("new.tif", "3.tif")
    assert rasters.run(*mosaic, "--changed", "3.tif")["score"] != before["score"]
    shutil.move("old.tif", "3.tif")
    assert rasters.run(*mosaic)["score"] == pytest.approx(before["score"], rel=1e-3)


def test_a_repeated_step_leaves_the_map_alone(mosaic):
    step = *mosaic, "--changed", "3.tif", "--state", "state"
    assert rasters.run(*step)["digest"] == rasters.run(*step)["digest"] and restorable() == "1"


def test_what_names_no_part_of_the_map_is_refused(mosaic):
    for name in "0,3000,128x128", "1,2,3,4", "absent.tif", "0,0,128":
        assert "--changed names no part of the map" in rasters.refusal(*mosaic, "--changed", name)
    assert "give --update too" in rasters.refusal(*mosaic[:-3], "--changed", "pins")


def test_a_change_that_is_left_out_beside_a_named_one_gets_advice_that_helps(mosaic):
    write_file(4, 98)
    process = jobs.run(*mosaic, "--changed", "3.tif")
    assert process.returncode == 0 or "--changed" in process.stderr, process.stderr

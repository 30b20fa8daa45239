"""Updates whose inputs or maps have changed in ways that are easy to miss, and what a new map may replace."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray
import zarr

import corpus
import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def job(output, height=40, width=2300):
    scores = rasters.write("scores.tif", np.int16(2 * rasters.speckled(1, height, width, 3)[1]))
    return "label", scores, "--scores", "logits", "--threads", 2, "-o", output


def corner_pins():
    return "--pins", rasters.write("pins.tif", np.ones((20, 20), np.uint8))


def test_an_update_applies_pins_whose_chunks_have_one_size_and_time():
    rasters.run(*(command := job("map.tif", 128, 1024)))
    pins = np.full((128, 1024), 255, np.uint8)
    pins[70:110, 900:940] = 1
    how = {"chunks": (64, 64), "dtype": "u1", "compressors": None, "zarr_format": 2}
    zarr.create_array("pins.zarr", shape=pins.shape, **how)[:] = pins
    for chunk in os.scandir("pins.zarr"):
        os.utime(chunk, (0, 1_700_000_000))
    rasters.run(*command, "--pins", "pins.zarr", "--update")
    assert (rasters.read("map.tif")[pins == 1] == 1).all()


def test_an_update_sees_that_the_same_bytes_have_another_scale():
    logits = rasters.speckled(1, 100, 600, 3)[1]
    rasters.write("scores.tif", np.uint8(255 + np.rint(10 * (logits - logits.max(0)))), photometric="minisblack")
    command = "label", "scores.tif", "--scores", "logits"
    for scale, how in ((1 / 8, []), (1 / 32, ["--update"])):
        with rasterio.open("scores.tif", "r+") as file:
            file.scales, file.offsets = [scale] * 3, [-255 * scale] * 3
        done = rasters.run(*command, "-o", "map.tif", *how)
    assert done["bound"] >= rasters.run(*command, "-o", "fresh.tif")["score"]


@pytest.mark.parametrize("ending", ["zarr", "vrt"])
def test_an_edit_of_an_updated_map_leaves_its_parent_alone(ending):
    rasters.run(*(command := job(output := f"map.{ending}")))
    first = rasters.read(output)
    rasters.run(*command, *corner_pins(), "--update")
    with rasterio.open(output) as current:
        edited = current.files[-1] if ending == "vrt" else output
    with rasterio.open(edited, "r+", IGNORE_COG_LAYOUT_BREAK="YES") as file:
        file.write((file.read() + 1) % 3)
    jobs.succeed("versions", output, "--restore", 1)
    assert (rasters.read(output) == first).all()


@pytest.mark.parametrize("how", ["in version 3", "in other chunks"])
def test_a_zarr_that_was_saved_in_another_layout_is_not_updated(how):
    rasters.run(*(command := job("map.zarr")))
    opened = xarray.open_zarr("map.zarr", mask_and_scale=False, chunks=None).load().drop_encoding()
    layout = {"zarr_format": 2, "encoding": {"labels": {"chunks": (20, 500)}}} if how == "in other chunks" else {}
    opened.to_zarr("map.zarr", mode="w", **layout)
    assert "another program has" in rasters.refusal(*command, *corner_pins(), "--update")
    assert (zarr.open("map.zarr")["labels"][:] == opened.labels.values).all()


def test_a_confidence_that_was_left_out_is_written_whole_though_the_map_is_the_same():
    pins = np.full((40, 600), 255, np.uint8)
    command = *job("map.tif", 40, 600), "--pins", rasters.write("pins.tif", pins)
    rasters.run(*command, "--confidence", "sure.tif")
    pins[10:12, 10:12] = rasters.read("map.tif")[10:12, 10:12]
    rasters.write("pins.tif", pins)
    rasters.run(*command)
    rasters.run(*command, "--confidence", "sure.tif", "--update")
    assert (rasters.read("sure.tif")[pins != 255] == 1).all()


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr", "npy"])
def test_a_smaller_area_replaces_a_larger_one_only_if_that_is_asked_for(ending):
    command = job(f"map.{ending}", 300, 1300)
    county = "--aoi", rasters.write("county.tif", np.ones((290, 1290), np.uint8), tiled=True)
    field = "--aoi", rasters.write("field.tif", np.pad(np.ones((15, 15), np.uint8), ((0, 285), (0, 1285))))
    for area in (field, county, county):
        rasters.run(*command, *area)
    assert f"{290 * 1290} pixels, and --aoi leaves only 225" in rasters.refusal(*command, *field)
    rasters.run(*command, *field, "--overwrite")


def with_legend(**of_group):
    classes = [{"name": "oak", "group": "trees"}, {"name": "lake"}, {"name": "road"}]
    Path("legend.json").write_text(
        json.dumps({"classes": classes, "groups": [{"name": "trees", "value": 9} | of_group]})
    )
    return *job("map.tif", 90, 200), "--legend", "legend.json"


def test_a_class_overrules_the_least_area_of_a_group_that_has_no_other():
    for areas in ("oak=0,trees=5000", "trees=5000,oak=0", "0=0,9=5000"):
        assert rasters.run(*with_legend(), "--min-area", areas)["merged_pixels"] == 0
    assert rasters.run(*with_legend(), "--min-area", "trees=5000")["merged_pixels"] > 0
    assert "two areas" in rasters.refusal(*with_legend(), "--min-area", "oak=0,0=5000")
    assert "no commas" in rasters.refusal(*with_legend(), "--min-area", "oak=5,000")


@pytest.mark.parametrize("has_statistics", [True, False])
def test_an_earlier_releases_map_with_holes_is_updated_like_a_new_one(has_statistics):
    command = *corpus.unpack("0.4.0", "holes", Path.cwd())["command"].split(), "-o"
    if has_statistics:
        with rasterio.open("holes/map.tif", "r+", IGNORE_COG_LAYOUT_BREAK="YES") as raster:
            raster.update_stats()
    rasters.run(*command, "new.tif")
    with rasterio.open("new.tif") as raster:
        pins = rasters.write("pins.tif", np.ones((20, 20), np.uint8), transform=raster.transform, crs=raster.crs)
    old, new = (rasters.run(*command, it, "--pins", pins, "--update") for it in ("holes/map.tif", "new.tif"))
    assert (rasters.read("holes/map.tif") == rasters.read("new.tif")).all() and old["digest"] == new["digest"]


def test_a_rule_on_a_group_is_refused():
    assert "bias" in rasters.refusal(*with_legend(bias=30))


@pytest.mark.parametrize("role", [("--pins",), ("--change-cost", 100, "--previous")])
def test_the_code_255_holds_among_256_classes_if_the_raster_has_another_for_no_data(role):
    given = np.full((24, 24), 65535, np.uint16)
    given[5:10, 5:10] = 255
    scores = rasters.write("scores.tif", rasters.speckled(1, 24, 24, 256)[1])
    rasters.run(
        "label", scores, "--scores", "logits", *role, rasters.write("given.tif", given, nodata=65535), "-o", "map.npy"
    )
    assert ((np.load("map.npy") == 255) >= (given == 255)).all()

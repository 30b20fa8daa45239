"""Scenes and networks that do not belong together."""

import json
import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr

import jobs
from lands import land, run, write

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

LEARN = ("learn", "scenes", "--labels", 3, "--max-rounds", 1, "-o", "weights.json")


def refusal(*words):
    done = subprocess.run(jobs.command(*words), capture_output=True, text=True)
    assert done.returncode == 2, done.stderr
    return done.stderr


def write_scenes(role, first, second):
    for seed, convert in enumerate([first, second]):
        truth, logits, image = land(seed, side=64)
        write(f"scenes/{seed}/annotations.tif", truth)
        write(f"scenes/{seed}/features.tif", logits)
        write(f"scenes/{seed}/{role}.tif", np.float32(convert(np.float32(image))))


@pytest.mark.parametrize("role", ["features", "guide"])
@pytest.mark.parametrize("factors", [[1 / 255] * 3, [8] * 3, [16] * 3, [39] * 3, [257] * 3, [1, 1, 1 / 255]])
def test_scenes_in_different_units_are_refused(role, factors):
    write_scenes(role, lambda image: image, lambda image: image * np.array(factors)[:, None, None])
    assert "different units" in refusal(*LEARN)
    assert run(*LEARN, "--trust-input")["scenes"] == 2


def with_a_collar(image):
    return np.where(np.arange(64) < 48, -9999, image)


@pytest.mark.parametrize(
    "second",
    [
        lambda image: image * np.array([1, 1, 200])[:, None, None],
        with_a_collar,
        np.zeros_like,
    ],
    ids=["heights", "collar", "black"],
)
def test_scenes_of_other_ground_are_not(second):
    write_scenes("features", lambda image: image, second)
    assert run(*LEARN)["scenes"] == 2


def test_snow_among_reflectances_is_not_in_other_units():
    write_scenes("features", lambda image: 4 * image, lambda image: 12 * 4 * image)
    assert run(*LEARN)["scenes"] == 2


def test_snow_that_is_ten_times_brighter_only_on_some_classes_is_not_either():
    write_scenes("features", lambda image: 4 * image, lambda image: 10 * image + 3150)
    assert run(*LEARN)["scenes"] == 2


def test_a_scene_that_a_low_sun_makes_four_times_darker_is_not_in_other_units():
    write_scenes("features", lambda image: 4 * image, lambda image: 16 * image)
    assert run(*LEARN)["scenes"] == 2


@pytest.mark.parametrize("role", ["features", "guide"])
def test_twelve_bits_and_sixteen_are_refused(role):
    write_scenes(role, lambda image: 16 * image, lambda image: 256 * image)
    assert "different units" in refusal(*LEARN)


def test_reflectances_out_of_a_thousand_and_out_of_ten_thousand_are_refused():
    write_scenes("features", lambda image: 4 * image, lambda image: 40 * image)
    assert "different units" in refusal(*LEARN)


def test_weights_refuse_a_network_in_which_one_class_is_replaced():
    truth, logits, _ = land(side=64)

    def named(*names):
        with rasterio.open(write(f"{names[2]}.tif", logits), "r+") as file:
            file.descriptions = names
        return f"{names[2]}.tif"

    scene = (named("water", "trees", "urban"), "--annotations", write("truth.tif", truth))
    run("learn", *scene, "--scores", "logits", "-o", "weights.json")
    options = ("--weights", "weights.json", "-o", "map.npy", "--overwrite")
    assert '"ice"' in refusal("label", named("water", "trees", "ice"), *options)
    Path("legend.json").write_text(json.dumps({"classes": [{"name": it} for it in ("water", "trees", "built")]}))
    sound = [
        [named("water", "trees", "built"), "--legend", "legend.json"],
        [named("p_water", "p_trees", "p_Urban")],
        [named("eau", "arbres", "ville")],
        ["ice.tif", "--trust-input"],
    ]
    assert len({run("label", *model, *options)["digest"] for model in sound}) == 1


def test_weights_for_one_band_refuse_that_of_another_class():
    truth, logits, _ = land(side=64, classes=2)

    def named(name):
        with rasterio.open(write(f"{name}.tif", logits[1:] - logits[:1]), "r+") as file:
            file.descriptions = [name]
        return f"{name}.tif"

    scene = (named("water_prob"), "--annotations", write("truth.tif", truth))
    run("learn", *scene, "--scores", "logits", "-o", "weights.json")
    options = ("--weights", "weights.json", "-o", "map.npy", "--overwrite")
    for name in "building", "building_prob", "no_water":
        assert f'"{name}"' in refusal("label", named(name), *options)
    Path("legend.json").write_text(json.dumps({"classes": [{"name": "terre"}, {"name": "eau"}]}))
    sound = [[named(it)] for it in ("Water", "p_water", "water 2024-05-01", "Band 1", "probability")]
    sound += [named("eau"), "--legend", "legend.json"], ["building.tif", "--trust-input"]
    assert len({run("label", *model, *options)["digest"] for model in sound}) == 1


@pytest.mark.parametrize("seconds", [-3600, 0, 3600])
@pytest.mark.parametrize("ending", ["geojson", "gpkg", "shp", "fgb"])
def test_a_scene_with_both_polygons_and_a_raster_is_refused_whatever_their_times(ending, seconds):
    write_scenes("features", lambda image: image, lambda image: image)
    polygons, made = Path(f"scenes/1/annotations.{ending}"), Path("scenes/1/annotations.tif").stat().st_mtime
    polygons.write_text("{}")
    os.utime(polygons, (made + seconds,) * 2)
    message = refusal(*LEARN)
    assert f"annotations.{ending}" in message and "annotations.tif" in message
    polygons.rename(polygons.with_stem("drawn"))
    assert run(*LEARN)["scenes"] == 2


def test_polygons_beside_a_zarr_of_annotations_are_refused_too():
    write_scenes("features", lambda image: image, lambda image: image)
    Path("scenes/1/annotations.tif").unlink()
    zarr.save_array("scenes/1/annotations.zarr", land(1, side=64)[0])
    Path("scenes/1/annotations.geojson").write_text("{}")
    assert "annotations.zarr holds this scene's annotations too" in refusal(*LEARN)

"""Ordinary steps do not hide that the names of bands are stale."""

from pathlib import Path

import numpy as np
import pytest
import rasterio
import rioxarray

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

NAMES = ["water", "trees", "town"]
TRUTH = np.tile(np.digitize(np.arange(160), [20, 120]), (160, 1))
NOISE = np.random.default_rng(0).normal(size=(3, 160, 160)) * np.reshape([1, 0.2, 1], (3, 1, 1))
LOGITS = np.float32(6 * (np.arange(3)[:, None, None] == TRUTH) + NOISE)


def opened(values):
    with rasterio.open(rasters.write("a.tif", values), "r+") as file:
        file.descriptions = NAMES[: len(values)]
    return rioxarray.open_rasterio("a.tif")


def names_in_the_map_of(scores, kind="logits", **options):
    seamline.label(scores, "map.tif", scores=kind, threads=1, **options)
    return [it["name"] for it in seamline.areas("map.tif")["classes"]]


STEPS = {"none": lambda it: it, "stride": lambda it: it[:, ::2, ::2], "rename": lambda it: it.rename(x="lon", y="lat")}


@pytest.mark.parametrize("writes_crs", [False, True])
def test_a_complement_does_not_take_the_name_of_its_band(writes_crs):
    land = 1 - opened(rasters.softmax(LOGITS)[:1])
    assert names_in_the_map_of(land.rio.write_crs(land.rio.crs) if writes_crs else land, "probabilities")[1] != "water"


@pytest.mark.parametrize("step", STEPS)
def test_renumbered_bands_do_not_take_the_names_of_others(step):
    assert "water" not in names_in_the_map_of(STEPS[step](opened(LOGITS).assign_coords(band=[0, 1, 2])[1:]))


@pytest.mark.parametrize("prepare", [lambda it: it, lambda it: it.load(), lambda it: it.chunk()[:, 5:, ::-1]])
def test_names_follow_bands_that_were_reordered_and_numbered_anew(prepare):
    reordered = prepare(opened(LOGITS))[[2, 0, 1]].assign_coords(band=[1, 2, 3])
    assert names_in_the_map_of(reordered) == ["town", "water", "trees"]


def test_names_that_were_given_anew_stand():
    names = ["town", "water", "trees"]
    assert (
        names_in_the_map_of(opened(LOGITS)[[2, 0, 1]].assign_coords(band=[1, 2, 3]).assign_attrs(long_name=names))
        == names
    )


def test_an_array_in_memory_keeps_its_names_if_its_file_is_cut_short():
    loaded, file = opened(LOGITS).load(), Path("a.tif")
    rasters.write(file, LOGITS)
    file.write_bytes(file.read_bytes()[:5000])
    assert names_in_the_map_of(loaded) == NAMES

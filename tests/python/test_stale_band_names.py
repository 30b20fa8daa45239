"""Ordinary steps do not hide that the names of bands are stale."""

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


BUG = pytest.mark.known_bug("X484")
STEPS = {"none": lambda it: it, "stride": lambda it: it[:, ::2, ::2], "rename": lambda it: it.rename(x="lon", y="lat")}


@pytest.mark.parametrize("writes_crs", [False, pytest.param(True, marks=BUG)])
def test_a_complement_does_not_take_the_name_of_its_band(writes_crs):
    land = 1 - opened(rasters.softmax(LOGITS)[:1])
    assert names_in_the_map_of(land.rio.write_crs(land.rio.crs) if writes_crs else land, "probabilities")[1] != "water"


@pytest.mark.parametrize("step", ["none", pytest.param("stride", marks=BUG), pytest.param("rename", marks=BUG)])
@pytest.mark.known_bug("Z13")
def test_renumbered_bands_do_not_take_the_names_of_others(step):
    assert "water" not in names_in_the_map_of(STEPS[step](opened(LOGITS).assign_coords(band=[0, 1, 2])[1:]))

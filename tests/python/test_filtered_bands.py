"""Bands that were only filtered keep their names."""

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


@pytest.mark.parametrize("reach", [0, 2])
def test_blurred_bands_refuse_a_legend_in_another_order(reach):
    steps = range(-reach, reach + 1)
    blurred = np.mean([np.roll(LOGITS, (y, x), (1, 2)) for y in steps for x in steps], axis=0)
    legend = {"classes": [{"name": name} for name in ("trees", "water", "town")]}
    with pytest.raises(seamline.BadInput, match="legend"):
        names_in_the_map_of(opened(LOGITS).copy(data=blurred), legend=legend)


def test_a_softmax_keeps_the_names_if_one_class_fills_the_middle():
    assert names_in_the_map_of(opened(LOGITS).copy(data=rasters.softmax(LOGITS)), "probabilities") == NAMES

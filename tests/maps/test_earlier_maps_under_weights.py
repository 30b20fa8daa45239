"""An update of an earlier release's map gives what its inputs mean today."""

import numpy as np
import pytest
import rasterio

import corpus
import jobs
import rasters


@pytest.fixture
def commands(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return {name: line.split() for name, line in corpus.unpack("0.5.0-early", "parents", tmp_path).items()}


def test_an_earlier_map_under_weights_can_be_updated_and_is_solved_again_once(commands):
    update = *commands["weighted"], "-o", "parents/weighted.tif", "--update", "--json"
    changed = [jobs.events_of(jobs.succeed(*update))[-1]["update"]["changed_tiles"] for _ in range(2)]
    assert changed == [np.ceil(np.divide(rasters.read("parents/weighted.tif").shape, 16)).prod(), 0]


def test_an_update_leaves_no_confidence_that_counts_the_cost_of_change(commands):
    with rasterio.open("parents/previous.tif") as map:
        profile = {"driver": "GTiff", "crs": map.crs, "transform": map.transform, "dtype": "uint8", "count": 1}
    with rasterio.open("pins.tif", "w", height=9, width=9, **profile) as pins:
        pins.write(np.ones((1, 9, 9), np.uint8))
    label = *commands["changed"], "--pins", "pins.tif"
    jobs.succeed(*label, "-o", "parents/changed.tif", "--confidence", "parents/changed-sure.tif", "--update")
    jobs.succeed(*label, "-o", "fresh.tif", "--confidence", "exact.tif")
    is_alike = rasters.read("parents/changed.tif") == rasters.read("fresh.tif")
    assert abs(rasters.read("parents/changed-sure.tif") - rasters.read("exact.tif"))[is_alike].max() < 0.0004


def test_an_update_names_its_parent_by_the_digest_that_an_earlier_release_has_reported(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    earlier = corpus.unpack("0.4.0", "holes", tmp_path)
    done = earlier["holes/map.tif"]["report"]
    for _ in range(2):
        parent, done = done, rasters.run(*earlier["command"].split(), "-o", "holes/map.tif", "--update")
        assert done["update"]["parent_digest"] == parent["digest"]

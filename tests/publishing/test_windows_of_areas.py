"""The same window of the same area is no part of itself. For tests/publishing."""

import numpy as np
import pytest

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize(("name", "order"), [("map.tif", 1), ("map.npy", -1)])
@pytest.mark.parametrize("is_mixed", [True, pytest.param(False, id="control")])
def test_a_label_and_a_fetch_of_one_window_replace_each_other(disk, nights, tmp_path, is_mixed, name, order):
    transform = rasters.TRANSFORM * rasters.Affine.translation(100, 0)
    area = rasters.write(tmp_path / "area.tif", np.ones((12, 400), np.uint8), transform=transform)
    label, state = (*nights[0].plain, "--aoi", area), ("--state", tmp_path / "state")
    jobs.succeed(*label, *state, "-o", tmp_path / "whole.npy")
    first, other = [label, ("fetch", *state)][::order]
    for command in first, other if is_mixed else first:
        jobs.output_of(disk.run(*command, "--window", "0,0,12x200", "-o", disk.url(name)))


def test_an_area_that_has_shrunk_under_the_same_name_needs_the_flag(disk, nights, tmp_path):
    def run(width):
        area = rasters.write(tmp_path / "area.tif", np.ones((12, width), np.uint8))
        return disk.run(*nights[0].plain, "--aoi", area, "--window", "0,0,12x200", "-o", disk.url("map.tif"))

    jobs.output_of(run(100))
    assert "--overwrite" in run(99).stderr


def test_a_fetched_window_replaces_that_of_a_copy_of_its_area(disk, nights, tmp_path):
    area, copy = (rasters.write(tmp_path / name, np.ones((12, 100), np.uint8)) for name in ("area.tif", "copy.tif"))
    to, state = ("--window", "0,0,12x200", "-o", disk.url("map.tif")), ("--state", tmp_path / "state")
    jobs.succeed(*nights[0].plain, "--aoi", area, *state, "-o", tmp_path / "whole.npy")
    jobs.succeed(*nights[0].plain, "--aoi", copy, *to)
    assert disk.run("fetch", *state, *to).returncode == 0


@pytest.mark.parametrize("name", ["map.tif", "map.npy"])
@pytest.mark.parametrize("width", [95, 100])
def test_a_fetched_window_is_judged_by_the_labels_in_it(tmp_path, name, width):
    has_data = np.arange(300) % 7 > np.zeros((12, 1))
    scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 12, 300)[1], mask=has_data)

    def label(width, *options):
        inside = np.tile((np.arange(300) < width) | (np.arange(300) > 250), (12, 1))
        area = rasters.write(tmp_path / f"{len(options)}.tif", np.uint8(inside))
        jobs.succeed("label", scores, *rasters.LOGITS, "--aoi", area, *options)

    to, state = ("--window", "0,0,12x200", "-o", tmp_path / name), ("--state", tmp_path / "state")
    label(100, *to)
    label(width, *state, "--threads", 1, "-o", tmp_path / "whole.npy")
    fetch = jobs.run("fetch", *state, *to)
    assert (fetch.returncode, "--overwrite" in fetch.stderr) == ((0, False) if width == 100 else (2, True))
    label(100, *to)

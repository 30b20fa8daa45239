"""A map gives way to no sliver of itself, however a window and an area cut that out."""

import json

import numpy as np
import pytest

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")

WINDOW = "--window", "0,0,12x200"


def area(folder, left, width):
    transform = rasters.TRANSFORM * rasters.Affine.translation(left, 0)
    return "--aoi", rasters.write(folder / f"{left}-{width}.tif", np.ones((12, width), np.uint8), transform=transform)


def assert_needs_the_flag(trial):
    assert trial.returncode == 2 and "--overwrite" in trial.stderr


@pytest.mark.parametrize("name", ["map.tif", "map.zarr", "map.npy"])
def test_an_area_may_shrink_outside_the_window_but_not_within(disk, nights, tmp_path, name):
    job = *nights[0].plain, "-o", disk.url(name), *WINDOW
    for width in 400, 400, 100:
        jobs.output_of(disk.run(*job, *area(tmp_path, 100, width)))
    assert_needs_the_flag(disk.run(*job, *area(tmp_path, 101, 400)))


def test_a_fetched_window_of_another_area_replaces_no_larger_one(disk, nights, tmp_path):
    def fetch(left):
        return disk.run("fetch", "--state", tmp_path / str(left), "-o", disk.url("map.tif"), *WINDOW)

    for left, width in (100, 300), (198, 400):
        to = "--state", tmp_path / str(left), "-o", tmp_path / f"{left}.npy"
        jobs.output_of(disk.run(*nights[0].plain, *area(tmp_path, left, width), *to))
    jobs.output_of(fetch(100)), jobs.output_of(fetch(100))
    assert_needs_the_flag(fetch(198))
    jobs.output_of(disk.run(*nights[0].plain, "-o", disk.url("map.tif"), *WINDOW, *area(tmp_path, 100, 300)))


def test_a_map_whose_area_was_counted_whole_gives_way_to_the_same_command_alone(disk, nights, tmp_path):
    job = *nights[0].plain, "-o", disk.url("map.tif"), *WINDOW
    jobs.output_of(disk.run(*job, *area(tmp_path, 100, 400)))
    record = json.loads((path := disk.path / ".seamline/map.tif/log/00000003.json").read_text())
    about = record["state"]["current"]["about"]
    about["clipped"] = {"frame": about["clipped"]["frame"], "pixels": 12 * 400}
    path.unlink(), path.write_text(json.dumps(record))
    assert_needs_the_flag(disk.run(*job, *area(tmp_path, 198, 400)))
    jobs.output_of(disk.run(*job, *area(tmp_path, 100, 400)))


@pytest.mark.parametrize("name", ["map.npy", "map.png", pytest.param("map.tif", id="control")])
def test_a_box_replaces_no_whole_map(disk, nights, name):
    jobs.output_of(disk.run(*(job := (*nights[0].plain, "-o", disk.url(name)))))
    corners = *(rasters.TRANSFORM * (0, 5)), *(rasters.TRANSFORM * (5, 0))
    assert_needs_the_flag(disk.run(*job, "--bbox", ",".join(map(str, corners))))

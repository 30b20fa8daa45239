"""Arrays with dates of their own, and vector annotations, mean the same wherever they are given."""

import functools
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import shapely
import xarray

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

YEARS = [2020, 2021, 2022]
NAMES = ["water", "forest", "crop"]
LEGEND = {"classes": [{"name": name} for name in NAMES]}
COORDINATES = {
    "time": np.array([f"{year}-06-15" for year in YEARS], "datetime64[ns]"),
    "year": np.array(YEARS),
    "flight": np.array([*map(str, YEARS)]),
}


def command(*words):
    done = subprocess.run([sys.executable, "-m", "seamline", *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def dated(values, dimension, dates):
    return xarray.DataArray(values, {dimension: dates}, (dimension, "y", "x"))


@pytest.fixture
def label():
    paths = [rasters.write(f"{year}.tif", rasters.speckled(year, 32, 32, 3, 8, noise=2)[1]) for year in YEARS]
    return functools.partial(seamline.label, paths, scores="logits", threads=1)


@pytest.mark.parametrize("dimension", COORDINATES)
def test_a_guide_for_each_date_may_be_one_xarray_beside_paths(label, dimension):
    guides = np.float32([60 * rasters.speckled(year, 32, 32, 3, 8)[0] for year in YEARS])
    assert label(guide=dated(guides, dimension, COORDINATES[dimension])).digest == label(guide=list(guides)).digest


@pytest.mark.parametrize("dimension", ["time", "year"])
def test_pins_hold_only_on_their_own_dates_beside_paths(label, dimension):
    pins, dates = np.full((1, 32, 32), 255, np.uint8), COORDINATES[dimension]
    pins[:, :16] = 2
    assert label(pins=dated(pins, dimension, dates[1:2])).digest == label(pins=[None, pins[0], None]).digest
    with pytest.raises(seamline.BadInput, match="the series has the dates"):
        label(pins=dated(pins, dimension, dates[1:2]), dates=["a", "b", "c"])


def write_annotations(path, shapes):
    columns = [np.array(NAMES, object)]
    pyogrio.raw.write(path, shapely.to_wkb(shapes), columns, ["class"], geometry_type="Unknown", crs="EPSG:32633")


def write_stripes(path, side, grid):
    """Scores of three squares side by side, and the middle of each."""
    classes = np.tile(np.arange(3).repeat(side), (side, 1))
    noise = np.random.default_rng(0).normal(size=(3, *classes.shape))
    rasters.write(path, np.float32(3 * (np.arange(3)[:, None, None] == classes) + noise), transform=grid)
    Path("legend.json").write_text(json.dumps(LEGEND))
    return [shapely.Point(grid @ ((it + 0.5) * side, side / 2)) for it in range(3)]


def test_a_night_scores_all_of_a_wide_point():
    write_annotations("plots.gpkg", write_stripes("scores.tif", 192, rasterio.Affine(4, 0, 5e5, 0, -4, 5e6)))
    drawn = "--train", "plots.gpkg", "--held-out", "plots.gpkg", "--vector-flags", "--line-width 700"
    reading = "--mosaic", "scores.tif", "--scores", "logits", "--legend", "legend.json"
    command("nightly", "nights", *drawn, *reading)
    said = json.loads(Path("nights/current/report.json").read_text())["held_out"]
    true = seamline.evaluate("nights/current/map.tif", "plots.gpkg", line_width=700)
    assert said["learned"]["accuracy"] == pytest.approx(true["accuracy"], abs=0.02)
    assert said["network"]["accuracy"] > 0.9


def test_scenes_may_have_vector_annotations_in_a_call_and_alone():
    Path("scenes/a").mkdir(parents=True)
    middles = write_stripes("scenes/a/features.tif", 16, rasters.TRANSFORM)
    write_annotations("scenes/a/annotations.gpkg", shapely.buffer(middles, 2))
    learn = functools.partial(seamline.learn, legend="legend.json", threads=1, max_rounds=3)

    def digest_of(folder):
        flags = "--legend", "legend.json", "--threads", 1, "--max-rounds", 3, "--json"
        return json.loads(command("learn", folder, "-o", f"{Path(folder).name}.json", *flags).splitlines()[-1])[
            "digest"
        ]

    assert digest_of("scenes") == digest_of("scenes/a") == learn("scenes").digest == learn("scenes/a").digest
    assert learn("scenes", validate="scenes/a").digest

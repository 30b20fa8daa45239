"""Layers, mosaics and guides that are sound, though few people have them."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray

import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

CORNER = rasterio.Affine(10, 0, 500_000, 0, -10, 4_000_000)
LEGEND = {"classes": [{"name": name} for name in ("water", "forest", "crop")]}
LOGITS = "--scores", "logits", "--legend", "legend.json"


def succeed(*words):
    command = [sys.executable, "-m", "seamline", *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=240, check=False)
    assert done.returncode == 0, done.stderr


def write(name, bands, left=0):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    place = CORNER @ rasterio.Affine.translation(left, 0)
    return rasters.write(name, bands, crs="EPSG:32633", transform=place, photometric="minisblack")


def parcels(seed):
    """A map of three classes, and logits for it."""
    draw = np.random.default_rng(seed)
    truth = draw.integers(0, 3, (4, 4)).repeat(12, 0).repeat(12, 1)
    signal = truth == np.arange(3)[:, None, None]
    return np.uint8(truth[None]), np.float32(signal + draw.normal(0, 0.5, signal.shape))


def test_pins_in_esris_json_hold_though_they_have_a_date():
    Path("legend.json").write_text(json.dumps(LEGEND))
    write("scores.tif", parcels(1)[1])
    ring = [CORNER @ corner for corner in ((0, 0), (20, 0), (20, 20), (0, 20), (0, 0))]
    layer = {
        "geometryType": "esriGeometryPolygon",
        "spatialReference": {"wkid": 32633},
        "fields": [{"name": "class", "type": "esriFieldTypeString"}, {"name": "edited", "type": "esriFieldTypeDate"}],
        "features": [{"attributes": {"class": "crop", "edited": 1_600_000_000_000}, "geometry": {"rings": [ring]}}],
    }
    Path("pins.json").write_text(json.dumps(layer))
    succeed("label", "scores.tif", *LOGITS, "--pins", "pins.json", "--threads", 1, "-o", "map.tif")
    assert (rasters.read("map.tif")[:20, :20] == 2).all(), "the pins were dropped"


def test_a_night_chooses_the_bands_of_a_mosaic_on_several_grids():
    Path("legend.json").write_text(json.dumps(LEGEND))
    truth, features = parcels(1)
    write("tiles/1.tif", features[[0, 1, 2, 0]])
    write("tiles/2.tif", features[[0, 1, 2, 0]], left=48.5)
    write("drawn.tif", truth)
    write("held-out/a/annotations.tif", parcels(2)[0])
    write("held-out/a/features.tif", parcels(2)[1])
    inputs = "--legend", "legend.json", "--mosaic", "tiles/*.tif", "--train", "drawn.tif", "--held-out", "held-out"
    reading = "--threads 1 --like drawn.tif --bands 1-3"
    succeed("nightly", "nights", *inputs, "--learn-flags", f"{reading} --windows 0", "--label-flags", reading)


def test_a_guide_of_seasons_serves_every_year_of_a_series():
    years = [write(f"{year}.tif", parcels(year)[1]) for year in (2020, 2021, 2022)]
    seasons = parcels(1)[1]

    def digest_with(guide):
        return seamline.label(years, scores="logits", guide=guide, threads=1).digest

    named = xarray.DataArray(seasons, dims=("season", "y", "x"))
    assert digest_with(named) == digest_with(seasons), "the seasons were taken for years"
    assert digest_with(named.assign_coords(season=["spring", "summer", "autumn"])) == digest_with(seasons)
    by_year = digest_with([season[None] for season in seasons])
    assert digest_with(named.assign_coords(season=[2020, 2021, 2022])) == by_year != digest_with(seasons)


def test_the_packages_command_names_flags_and_its_functions_name_keywords():
    years = [write(f"{year}.tif", parcels(year)[1]) for year in (2020, 2021)]
    pins = "--pins", write("pins.tif", parcels(1)[0]), "--pins", "2021=pins.tif"
    words = "label", *years, "--scores", "logits", "-o", "{date}-map.tif", *pins
    done = subprocess.run([sys.executable, "-m", "seamline", *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 2 and "--pins does not say" in done.stderr, done.stderr
    with pytest.raises(seamline.BadInput, match="scores="):
        seamline.label(years[0])

"""Outputs that lie beside their inputs, or beside the work of another writer."""

import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import shapely

import jobs
import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

UTM, CORNER = "EPSG:32633", rasterio.Affine(10, 0, 500_000, 0, -10, 4_100_000)
PROGRAM = sys.executable, "-m", "seamline"
OPTIONS = "--scores", "logits", "--threads", 1


def run(*words, under=()):
    return subprocess.run([*under, *PROGRAM, *words], capture_output=True, text=True, check=False)


def write_inputs():
    rasters.write("scores.tif", rasters.speckled(1, 32, 32, 3, 8)[1], crs=UTM, transform=CORNER)
    boxes = [shapely.box(*CORNER @ (left, 16), *CORNER @ (left + 16, 0)) for left in (0, 16)]
    classes = [np.array(["0", "1"], object)], ["class"]
    pyogrio.raw.write("boxes.json", shapely.to_wkb(boxes), *classes, driver="GeoJSON", geometry_type="Polygon", crs=UTM)


def test_weights_can_be_written_into_the_folder_of_the_held_out_scenes():
    for seed, folder in enumerate(["train/a", "held/b"]):
        Path(folder).mkdir(parents=True)
        truth, logits = rasters.speckled(seed, 32, 32, 3, 8)
        rasters.write(f"{folder}/features.tif", logits)
        rasters.write(f"{folder}/annotations.tif", np.uint8(truth[None]))
    seamline.learn("train", "held/weights.json", labels=3, max_rounds=2, threads=1, validate="held")


@pytest.mark.skipif(not shutil.which("faketime"), reason="it needs faketime")
@pytest.mark.parametrize(
    "words",
    [
        ("rasterize", "boxes.json", "--like", "scores.tif", "-o", "pins.tif"),
        ("sheets", "map.tif", "boxes.json", "--field", "class", "--overwrite", "-o", "sheet-{name}.tif"),
    ],
    ids=["rasterize", "sheets"],
)
def test_a_file_can_be_replaced_after_a_writer_whose_clock_was_ahead(words):
    write_inputs()
    seamline.label("scores.tif", "map.tif", scores="logits", threads=1)
    assert run(*words, under=("faketime", "-f", "+1d")).returncode == 0
    ran = run(*words)
    assert ran.returncode == 0, ran.stderr


def test_a_zarr_can_lend_its_grid_to_its_next_version_by_the_name_of_its_array():
    write_inputs()
    jobs.succeed("label", "scores.tif", *OPTIONS, "-o", "map.zarr")
    ran = jobs.run("label", "scores.tif", *OPTIONS, "--like", "map.zarr/labels", "-o", "map.zarr")
    assert ran.returncode == 0, ran.stderr


@pytest.mark.known_bug("BC4", fails_with="2024.tif stays")
def test_a_restore_names_a_year_that_has_held_its_date_although_the_pattern_has_years_of_its_own():
    output = "since-2022-and-2023-{date}.tif"

    def label(years, *options):
        names = [rasters.write(f"{year}.tif", rasters.speckled(year, 32, 32, 3, 8)[1]) for year in years]
        jobs.succeed("label", *names, *OPTIONS, "-o", output, *options)

    for cost in 1, 5:
        label([2022, 2023], "--change-cost", cost)
    label([2023, 2024], "--hold", 2023)
    assert "2024.tif stays" in jobs.run("versions", output.format(date=2022), "--restore", 1).stderr

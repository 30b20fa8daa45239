"""A VRT and its files must agree on which value means no data."""

import subprocess

import numpy as np
import pytest

import rasters

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

LABEL = "label", "a.vrt", "--scores", "logits", "-o", "map.npy"


def build(command):
    values = np.int16(np.random.default_rng(0).integers(-9, 9, (3, 20, 30)))
    values[:, :5] = -99
    rasters.write("a.tif", values, nodata=-99)
    subprocess.run(command.split(), check=True)


@pytest.mark.parametrize(
    "command",
    [
        "gdal_translate -a_nodata none a.tif a.vrt",
        "gdal_translate -a_nodata 77 a.tif a.vrt",
        "gdalbuildvrt -srcnodata 77 a.vrt a.tif",
    ],
)
def test_a_vrt_that_shows_a_files_holes_as_data_is_refused(command):
    build(command)
    assert "shows -99 as data" in rasters.refusal(*LABEL)


@pytest.mark.parametrize(
    "command",
    [
        "gdal_translate -ot Float32 a.tif a.vrt",
        "gdalbuildvrt a.vrt a.tif",
        "gdalbuildvrt -vrtnodata 77 a.vrt a.tif",
        "gdalbuildvrt -hidenodata a.vrt a.tif",
    ],
)
def test_a_vrt_that_heeds_a_files_holes_keeps_them(command):
    build(command)
    rasters.run(*LABEL)
    assert (np.load("map.npy") == 255).sum() == 5 * 30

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


def build_over_a_mask(kind, command):
    values = np.int16(np.random.default_rng(0).integers(-9, 9, (3, 20, 30)))
    has_data = np.broadcast_to(np.arange(20)[:, None] >= 5, (20, 30))
    if kind == "mask":
        rasters.write("a.tif", values, mask=has_data)
    else:
        rasters.write("a.tif", np.uint16([*values + 9, 65535 * has_data]), photometric="RGB", alpha="YES")
    subprocess.run(command.split(), check=True)


@pytest.mark.parametrize(
    "kind, command",
    [("mask", "gdal_translate -mask none a.tif a.vrt"), ("alpha", "gdal_translate -b 1 -b 2 -b 3 a.tif a.vrt")],
)
def test_a_vrt_that_ignores_a_files_mask_is_refused(kind, command):
    build_over_a_mask(kind, command)
    assert "ignores the mask" in rasters.refusal(*LABEL)


@pytest.mark.parametrize("kind", ["mask", "alpha"])
@pytest.mark.parametrize(
    "command",
    [
        "gdal_translate a.tif a.vrt",
        "gdal_translate -srcwin 0 0 30 15 a.tif a.vrt",
        "gdal_translate -b 1 -b 2 -mask mask,1 a.tif a.vrt",
        "gdalbuildvrt a.vrt a.tif",
        "gdalbuildvrt -b 1 -b 2 a.vrt a.tif",
    ],
)
def test_a_vrt_that_heeds_a_files_mask_keeps_its_holes(kind, command):
    build_over_a_mask(kind, command)
    rasters.run(*LABEL)
    assert (np.load("map.npy") == 255).sum() == 5 * 30


@pytest.mark.parametrize("option", ["-separate", "-addalpha"])
def test_so_does_a_stack_of_masked_files_or_an_added_alpha(option):
    build_over_a_mask("mask", "gdal_translate -b 1 -ot Float32 a.tif one.tif")
    build_over_a_mask("mask", "gdal_translate -b 2 -ot Float32 a.tif two.tif")
    subprocess.run(["gdalbuildvrt", option, "a.vrt", "one.tif", "two.tif"], check=True)
    rasters.run(*LABEL)
    assert (np.load("map.npy") == 255).sum() == 5 * 30


@pytest.mark.parametrize("options", [[], ["-addalpha"], ["-addalpha", "-hidenodata"]])
def test_a_file_with_a_mask_and_a_nodata_value_keeps_the_holes_of_both(options):
    values = np.float32(np.random.default_rng(0).normal(size=(3, 20, 30)))
    values[:, -2:] = -99
    rasters.write("a.tif", values, nodata=-99, mask=np.broadcast_to(np.arange(20)[:, None] >= 5, (20, 30)))
    subprocess.run(["gdalbuildvrt", *options, "a.vrt", "a.tif"], check=True)
    rasters.run(*LABEL)
    assert (np.load("map.npy") == 255).sum() == (5 + 2) * 30

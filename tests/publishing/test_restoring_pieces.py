"""A restore of a large `.vrt` takes each piece from where that version's own pixels are."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr

import jobs
import rasters
import stores
from bucket import Bucket

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
STEP = 90_112


def label(*options):
    return jobs.run("label", "scores.zarr", *rasters.LOGITS, "--threads=2", "--tile=256", "-o", "map.vrt", *options)


def shown():
    with rasterio.open("map.vrt") as raster:
        return np.array([raster.read(1, window=((0, 40), (left, left + 256))) for left in (0, STEP)])


def two_versions(*options):
    """The second differs in its first piece. Gives what the first has shown, and its folder of pieces."""
    about = {"dtype": "f4", "fill_value": np.nan, "dimension_names": ["band", "y", "x"]}
    scores = zarr.create_array("scores.zarr", shape=(3, 40, 540_000), chunks=(3, 40, 256), **about)
    for left in range(0, 540_000, STEP):
        scores[:, :, left : left + 256] = rasters.speckled(left, 40, 256, 3)[1]
    jobs.output_of(label())
    first, (pieces,) = shown(), Path("map.vrt.pieces").iterdir()
    scores[:, :, :100] = rasters.speckled(5, 40, 100, 3)[1]
    jobs.output_of(label(*options))
    return first, pieces


@pytest.mark.parametrize("options", [["--update"], []])
def test_pieces_that_were_removed_come_back_from_their_second_copy(options):
    first, _ = two_versions(*options)
    shutil.rmtree("map.vrt.pieces"), Path("map.vrt").unlink()
    jobs.succeed("versions", "map.vrt", "--restore", 1)
    assert (shown() == first).all() and label("--update").returncode == 0


def test_an_edit_comes_back_with_the_last_version_that_has_shown_its_piece():
    first, pieces = two_versions("--update")
    for name in "0-0.tif", f"0-{STEP}.tif":
        with rasterio.open(pieces / name, "r+", IGNORE_COG_LAYOUT_BREAK="YES") as piece:
            piece.write((piece.read(1, window=((0, 1), (0, 1))) + 1) % 3, 1, window=((0, 1), (0, 1)))
    jobs.succeed("versions", "map.vrt", "--restore", 1)
    assert np.argwhere(shown() != first).tolist() == [[0, 0, 0]]
    assert "edited" in label("--update").stderr


@pytest.fixture
def bucket(tmp_path, monkeypatch):
    with stores.serving(server := Bucket(tmp_path)):
        for variable, value in server.env.items():
            monkeypatch.setenv(variable, value)
        yield server


def test_the_last_converged_series_can_be_updated_once_it_is_restored_in_a_store(bucket):
    inputs = [rasters.write(f"y{date}.tif", rasters.speckled(date, 100, 300, 4)[1]) for date in range(2)]
    command = "label", *inputs, *rasters.LOGITS, "--threads=2", "--tile=64", "-o", "s3://bucket/{date}.tif"
    assert rasters.run(*command)["status"] == "converged"
    for _ in range(2):
        assert rasters.run(*command, "--max-rounds", 1, "--tolerance", 0)["status"] != "converged"
    jobs.succeed("versions", "s3://bucket/y0.tif", "--restore", 1)
    assert rasters.run(*command, "--update")["update"]["changed_tiles"] == 0

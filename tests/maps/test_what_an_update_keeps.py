"""An update keeps what it can prove unchanged, and nothing else."""

import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
import zarr
from rasterio.transform import Affine

import jobs
import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
ALONE = *rasters.LOGITS, "--threads", 2


def logits(seed, height, width):
    return rasters.speckled(seed, height, width, 3)[1]


def strip(name, width, chunk, dtype="f4", fill=np.nan, **options):
    about = {"dtype": dtype, "fill_value": fill, "dimension_names": ["band", "y", "x"]}
    return zarr.create_array(name, shape=(3, 40, width), chunks=(3, 40, chunk), **about, **options)


@pytest.mark.parametrize("tile", [20, 100, 128])
def test_where_a_change_is_left_out_the_figures_are_those_of_the_old_input(tile):
    scores = strip("scores.zarr", 3000, 100)
    scores[:] = logits(1, 40, 3000)
    command = "label", "scores.zarr", *ALONE, "--tile", tile, "-o", "map.tif"
    first = rasters.run(*command)
    scores[:, :, 2500:2600] = 3 * logits(2, 40, 100)
    named = rasters.run(*command, "--update", "--changed", "pins")
    assert named["update"]["changed_tiles"] == 0 and named["score"] == pytest.approx(first["score"], abs=0.1)


def test_a_map_with_an_empty_piece_is_solved_again_only_once_after_a_change_of_type():
    values = 3 * logits(1, 40, 500)
    strip("whole.zarr", 3000, 256, "i1", -128, attributes={"_FillValue": -128})[:, :, 2500:] = np.rint(values)
    strip("floats.zarr", 3000, 256)[:, :, 2500:] = values
    settings = "--scores", "logits", "--smoothing", 3, "--threads", 2, "--tile", 64, "-o", "map.vrt"
    rasters.run("label", "whole.zarr", *settings)
    updates = [rasters.run("label", "floats.zarr", *settings, "--update")["update"] for _ in range(2)]
    assert [update["changed_tiles"] for update in updates] == [8, 0]


def test_an_island_of_one_class_has_changed_only_if_it_has():
    def label(height, *options):
        scores = np.full((3, 64, 256), np.nan, np.float32)
        scores[:, 10:40, 10:40] = np.float32([0, 0, height])[:, None, None]
        rasters.write("scores.tif", scores, nodata=np.nan, photometric="minisblack")
        return rasters.run("label", "scores.tif", *ALONE, "--tile", 64, "-o", "map.tif", *options)

    label(5)
    assert [label(height, "--update")["update"]["changed_tiles"] for height in (5, 6, 6)] == [0, 1, 0]


@pytest.mark.parametrize("part", [("--aoi", "area.tif"), ("--window", "0,0,200x500")])
def test_the_confidence_and_the_trust_follow_a_change_just_outside_the_map(part):
    def write(name, bands):
        rasters.write(name, bands, photometric="minisblack")

    def label(name, *update):
        outputs = "-o", f"{name}.tif", "--confidence", f"{name}-sure.tif", "--trust-map", f"{name}-trust.tif"
        rasters.run("label", "image.tif", "--weights=w.json", *part, "--trust-input", "--tile=128", *outputs, *update)
        return [rasters.read(path) for path in outputs[1::2]]

    Path("scenes/one").mkdir(parents=True)
    truth, features = rasters.speckled(0, 200, 200, 3)
    write("scenes/one/features.tif", features), write("scenes/one/annotations.tif", truth)
    jobs.succeed("learn", "scenes", "--labels", 3, "--threads", 2, "--max-rounds", 10, "-o", "w.json")
    write("image.tif", image := logits(1, 200, 900)), write("area.tif", np.ones((200, 500), np.uint8))
    trust_before = label("map")[2]
    image[:, :, 560:] = 30 * image[:, :, 560:] + 100
    write("image.tif", image)
    (labels, *measures), (fresh_labels, *expected) = label("map", "--update"), label("fresh")
    assert np.nanmax(abs(expected[1] - trust_before)) > 0.5
    for found, fresh in zip(measures, expected, strict=True):
        assert np.nanmax(abs(found - fresh)[labels == fresh_labels]) <= 0.0004


def test_a_withdrawn_file_is_gone_although_the_mosaic_begins_elsewhere():
    def fly(left, width):
        place = Affine(1, 0, 500_000 + left, 0, -1, 4_100_000)
        bands = logits(abs(left), 64, width)
        rasters.write(f"flights/{left}.tif", bands, transform=place, nodata=np.nan, photometric="minisblack")

    Path("flights").mkdir()
    for left in range(0, 2048, 512):
        fly(left, 512)
    command = "label", "flights/*.tif", *ALONE, "--tile=64", "--bbox=500000,4099936,502048,4100000", "-o", "map.tif"
    rasters.run(*command)
    Path("flights/1024.tif").unlink(), fly(-1024, 1024)
    assert rasters.run(*command, "--update")["update"]["changed_tiles"] <= 10
    assert np.array_equal(np.flatnonzero((rasters.read("map.tif") == 255).all(0)), np.arange(1024, 1536))


@pytest.fixture(scope="module")
def other_engine(tmp_path_factory):
    """Runs this program with another fingerprint."""
    own, program = re.search(r"engine (\w{16})", jobs.succeed("--version"))[1], tmp_path_factory.mktemp("bin") / "other"
    program.write_bytes(jobs.binary().read_bytes().replace(own.encode(), b"0123456789abcdef"))
    program.chmod(0o755)
    return lambda *words: subprocess.run([program, *map(str, words)], check=True, capture_output=True)


def test_another_engine_reads_every_tile_once(other_engine):
    scores = strip("scores.zarr", 1280, 64)
    scores[:] = logits(1, 40, 1280)
    command = "label", "scores.zarr", *ALONE, "--tile", 64, "-o", "map.tif"
    other_engine(*command)
    for changed_tiles in 1, 0:
        scores[:, :, 650:660] += np.float32([1, 0, 0])[:, None, None]
        assert rasters.run(*command, "--update", "--changed=pins")["update"]["changed_tiles"] == changed_tiles


def test_the_first_update_of_a_result_of_another_engine_keeps_none_of_its_merging(other_engine):
    rasters.write("scores.tif", logits(1, 40, 640), photometric="minisblack")
    command = "label", "scores.tif", *ALONE, "--tile", 64, "--min-area", 20, "-o"
    other_engine(*command, "other.tif", "--state", "state")
    jobs.succeed("fetch", "--state", "state", "-o", "map.tif")
    assert [rasters.run(*command, "map.tif", "--update")["update"]["changed_tiles"] for _ in range(2)] == [10, 0]


def test_the_pieces_of_a_small_vrt_go_once_its_updates_have_expired():
    rasters.write("scores.tif", logits(1, 40, 20_000), photometric="minisblack")
    command = "label", "scores.tif", *ALONE, "--tile", 256, "-o", "map.vrt"
    update = "--pins", rasters.write("pins.tif", np.ones((9, 9), np.uint8)), "--update"
    for runs, options in enumerate([(), update, update, update, (), (), ()], 1):
        rasters.run(*command, *options)
        assert len(list(Path("map.vrt.pieces").iterdir())) == min(runs, 2)


def test_naming_the_only_new_file_of_a_resampled_mosaic_is_enough():
    def write(name, width, left=0, pixel=1):
        place = rasters.TRANSFORM @ Affine.translation(left, 0) @ Affine.scale(pixel)
        rasters.write(name, logits(left, 64 // pixel, width // pixel), transform=place, photometric="minisblack")
        with open("all.txt", "a") as files:
            print(name, file=files)

    command = "label", "all.txt", *ALONE, "--like", "base.tif", "--tile", 64, "-o"
    write("base.tif", 2000), write("coarse.tif", 200, 100, pixel=4)
    rasters.run(*command, "map.tif")
    write("new.tif", 100, 1800)
    update, fresh = (
        rasters.run(*command, "map.tif", "--update", "--changed=new.tif"),
        rasters.run(*command, "fresh.tif"),
    )
    assert update["score"] <= fresh["bound"] + 0.1 and fresh["score"] <= update["bound"] + 0.1

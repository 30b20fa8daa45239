"""Mosaics without a VRT or with a huge one, parts of a raster, and the ways from bytes to scores."""
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest
import rasterio
import zarr
from rasterio.transform import Affine

import jobs
import rasters
from rasters import LOGITS
from test_reading import HEIGHT, SCORES, TILES, WIDTH, assert_holes, grid, steps

pytestmark = pytest.mark.filterwarnings("ignore")

PROBABILITIES = ("--scores", "probabilities", "--smoothing", 1.5)


def same(first, second):
    return all((ours == theirs).all() for ours, theirs in zip(first, second, strict=True))


def test_a_pattern_and_a_list_are_the_mosaic_that_gdalbuildvrt_makes(tmp_path):
    vrt = rasters.write_mosaic(tmp_path / "a.vrt", SCORES, [70], [64, 130], leave_out=[0], compress="zstd", **TILES)
    (tmp_path / "files.txt").write_text("# the tiles\n" + "".join(f"parts/{file.name}\n" for file in (tmp_path / "parts").iterdir()))
    holes = np.zeros((HEIGHT, WIDTH), bool)
    holes[:70, :64] = True
    expected = rasters.run("label", vrt, *LOGITS, "-o", tmp_path / "expected.tif")
    for model in ["parts/*.tif", "p*/[07]*.tif", "files.txt"]:
        assert_holes(grid(tmp_path, tmp_path / model), holes)
        assert rasters.run("label", tmp_path / model, *LOGITS, "-o", tmp_path / "b.tif")["digest"] == expected["digest"]
        with rasterio.open(tmp_path / "b.tif") as out:
            assert out.crs == rasters.UTM and out.transform.almost_equals(rasters.TRANSFORM, 1e-6)


def test_files_that_make_no_mosaic_are_named_with_the_command_that_mends_them(tmp_path):
    refusal = lambda model: rasters.refusal("label", tmp_path / model, *LOGITS, "--dry-run")
    assert "names no files" in refusal("*.tif")
    rasters.write(tmp_path / "a.tif", SCORES)
    rasters.write(tmp_path / "b.tif", SCORES, transform=rasters.TRANSFORM @ Affine.translation(WIDTH + 0.5, 0))
    assert all(word in refusal("*.tif") for word in ("b.tif", "different grid", "gdalwarp"))
    rasters.write(tmp_path / "b.tif", SCORES[:3])
    assert all(word in refusal("*.tif") for word in ("b.tif", "bands"))
    rasters.write(tmp_path / "c.img", SCORES, "HFA")
    assert f"gdal_translate -of COG -co COMPRESS=ZSTD -co BIGTIFF=YES {tmp_path}/c.img OUT.tif" in refusal("c.img")


def test_a_vrt_that_is_longer_than_the_memory_allowed(tmp_path):
    along, side = 40, 2
    values = np.random.default_rng(1).integers(256, size=(180, along * side, along * side), dtype=np.uint8)
    cuts = range(side, along * side, side)
    vrt = rasters.write_mosaic(tmp_path / "a.vrt", values, cuts, cuts)
    assert vrt.stat().st_size > 96 << 20
    found = jobs.label(vrt, *PROBABILITIES, "--memory", "96MiB", "--tile", 16, "--max-rounds", 2)
    assert found.answer == jobs.label(rasters.write(tmp_path / "whole.tif", values), *PROBABILITIES, "--tile", 16, "--max-rounds", 2).answer


@pytest.mark.parametrize("isa", jobs.instruction_sets())
def test_bytes_give_the_scores_of_the_same_numbers_in_a_wider_type(tmp_path, isa):
    values = np.uint8(np.rint(255 * rasters.softmax(3 * rasters.speckled(2, 300, 270, classes=70)[1])))
    values[:, 250:260, 100:265] = 0
    expected = grid(tmp_path, rasters.write(tmp_path / "wide.tif", np.uint16(values), nodata=0), *PROBABILITIES)
    planes = {"compress": "deflate", "predictor": 2, "interleave": "band", "tiled": True}
    models = [
        rasters.write(tmp_path / "raw.tif", values, nodata=0),
        rasters.write(tmp_path / "cog.tif", values, "COG", nodata=0, compress="zstd", predictor=2),
        rasters.write_mosaic(tmp_path / "a.vrt", values, [77], [255], nodata=0, **planes),
    ]
    for model in models:
        assert same(grid(tmp_path, model, *PROBABILITIES, env={"SEAMLINE_ISA": isa}), expected), model


def test_overlapping_files_of_bytes_show_through_each_others_holes(tmp_path):
    lower, upper = np.random.default_rng(3).integers(1, 256, size=(2, 5, 100, 100), dtype=np.uint8)
    upper[:, 10:30, 20:90] = 0
    options = {"nodata": 0, "compress": "zstd", **TILES}
    rasters.write(tmp_path / "a.tif", lower, **options)
    rasters.write(tmp_path / "b.tif", upper, transform=rasters.TRANSFORM @ Affine.translation(40, 20), **options)
    vrt = rasters.build_vrt(tmp_path / "a.vrt", [tmp_path / "a.tif", tmp_path / "b.tif"])
    found = [grid(tmp_path, model, *PROBABILITIES) for model in (vrt, tmp_path / "?.tif")]
    expected = grid(tmp_path, rasters.write(tmp_path / "twin.tif", np.uint16(rasters.read(vrt)), nodata=0), *PROBABILITIES)
    assert same(found[0], expected) and same(found[1], expected)


def test_a_dry_run_says_how_many_bytes_will_be_read(tmp_path):
    def input_bytes(model, *options):
        [estimate] = jobs.events_of(jobs.run("label", model, *options, "--dry-run", "--json").stdout)
        return estimate["input_bytes"]

    values = np.float32(rasters.speckled(5, 128, 128, classes=4)[1])
    zarr.create_array(tmp_path / "a.zarr", shape=values.shape, dtype="f4", chunks=(4, 32, 32))[:] = values
    stored = sum(file.stat().st_size for file in (tmp_path / "a.zarr").rglob("*") if file.is_file())
    assert input_bytes(tmp_path / "a.zarr", *LOGITS) == stored
    assert input_bytes(tmp_path / "a.zarr", *LOGITS, "--window", "0,0,64x64") == stored // 4
    tiff = rasters.write(tmp_path / "a.tif", values)
    assert input_bytes(rasters.build_vrt(tmp_path / "a.vrt", [tiff]), *LOGITS) == tiff.stat().st_size
    assert input_bytes("mosaic:64x64") == 0


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_each_block_is_read_once_with_no_scratch_space(tmp_path):
    values = np.uint8(np.rint(255 * rasters.softmax(3 * rasters.speckled(4, 2048, 2048, classes=20)[1])))
    zarr.create_array(tmp_path / "a.zarr", shape=values.shape, dtype="u1", chunks=(20, 512, 512))[:] = values

    def bytes_read(*options):
        command = jobs.command("label", tmp_path / "a.zarr", *PROBABILITIES, "--threads", 1, *options)
        traces = Path(tempfile.mkdtemp(dir=tmp_path))
        tracer = ["strace", "--seccomp-bpf", "-ff", "-y", "-s0", "-e", "trace=pread64,preadv2", "-o", traces / "t"]
        subprocess.run([*tracer, *command], env=os.environ | {"SEAMLINE_SCRATCH": "0"}, check=True)
        calls = [line for trace in traces.iterdir() for line in trace.read_text().splitlines() if "/a.zarr/c/" in line]
        return sum(max(0, int(call.rpartition(" = ")[2].split()[0])) for call in calls)

    stored = sum(file.stat().st_size for file in (tmp_path / "a.zarr").rglob("*") if file.is_file())
    # The dry run of so few tiles solves none, and reads only what the checks of the input do.
    read = bytes_read("-o", tmp_path / "a.npy", "--max-rounds", 1) - bytes_read("--dry-run", "--tile", 768)
    # Two or three of the sixteen chunks are read twice, and the aim allows four.
    assert 0.9 * stored < read < 1.26 * stored


@pytest.mark.parametrize("kind", ["logits", "floats", "bytes"])
def test_one_band_is_the_second_of_two_classes(tmp_path, kind):
    chance = np.float32(1 / (1 + np.exp(-SCORES[0])))
    one, other = {"logits": (SCORES[0], 0 * chance), "floats": (chance, 1 - chance), "bytes": (np.uint8(255 * chance), 255 - np.uint8(255 * chance))}[kind]
    flags = LOGITS if kind == "logits" else PROBABILITIES
    found = grid(tmp_path, rasters.write(tmp_path / "one.tif", one, compress="zstd"), *flags)
    assert same(found, grid(tmp_path, rasters.write(tmp_path / "two.tif", np.stack([other, one])), *flags))


def test_a_window_and_a_box_solve_those_pixels_alone_and_keep_their_place(tmp_path):
    pins = np.full((HEIGHT, WIDTH), 255, np.uint8)
    pins[40:45, 60:70] = 3
    model, pinned = rasters.write(tmp_path / "a.tif", SCORES, compress="zstd", **TILES), rasters.write(tmp_path / "pins.tif", pins)
    part, transform = np.s_[..., 30:130, 50:170], rasters.TRANSFORM @ Affine.translation(50, 30)
    cut = rasters.write(tmp_path / "cut.tif", SCORES[part]), "--pins", rasters.write(tmp_path / "cut pins.tif", pins[part])
    expected = jobs.label(*cut, *LOGITS, "--tile", 32)
    (left, top), (right, bottom) = transform @ (0.3, 0), transform @ (120, 99.2)
    for option in ["--window=30,50,100x120", f"--bbox={left},{bottom},{right},{top}"]:
        done = rasters.run("label", model, *LOGITS, "--pins", pinned, option, "--tile", 32, "-o", tmp_path / "b.tif")
        with rasterio.open(tmp_path / "b.tif") as out:
            assert (out.read(1) == expected.labels).all() and done["bound"] == expected.done["bound"]
            assert out.transform.almost_equals(transform, 1e-6)
    assert (grid(tmp_path, model, *LOGITS, "--window", "30,50,100x120")[0] == steps(SCORES[part])).all()
    assert "does not lie inside" in rasters.refusal("label", model, *LOGITS, "--window", "100,0,51x5", "--dry-run")
    assert "no pixel within" in rasters.refusal("label", model, *LOGITS, "--bbox", "-10,-10,10,10", "--dry-run")
    assert "no georeference" in rasters.refusal("label", "mosaic:9x9", "--bbox", "0,0,1,1", "--dry-run")


def test_floats_that_do_not_fit_in_memory_give_the_same_bits(tmp_path):
    """A row of these blocks is larger than the cache, so their scores are spilled, or else decoded again."""
    logits = np.tile(np.float16(rasters.speckled(5, 512, 512, classes=24, noise=0.5)[1]), (1, 4, 4))
    zarr.create_array(tmp_path / "a.zarr", shape=logits.shape, dtype="f2", chunks=(24, 512, 512))[:] = logits
    options = tmp_path / "a.zarr", *LOGITS, "--max-rounds", 1, "--threads", 2
    expected = jobs.label(*options).answer
    for scratch in ("1GiB", "0"):
        assert jobs.label(*options, "--memory", "128MiB", env={"SEAMLINE_SCRATCH": scratch}).answer == expected

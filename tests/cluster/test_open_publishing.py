"""Updates and versions in rare cases. docs/known-issues.md and the README list the bugs that are open."""

import contextlib
import json
import shutil

import numpy as np
import pytest
import xarray
import zarr
from rasterio.transform import Affine

import jobs
import rasters
import rig

pytestmark = pytest.mark.filterwarnings("ignore")
WEST, NORTH = 100_000, 4_100_000
METRES = Affine(1, 0, WEST, 0, -1, NORTH)
LOGITS = "--scores", "logits", "--smoothing", 1.5
ALONE = *LOGITS, "--threads", 2


def logits(seed, height, width):
    return rasters.speckled(seed, height, width, 3)[1]


def tif(path, bands, left=0, pixel=1, **options):
    place = METRES * Affine.translation(left, 0) * Affine.scale(pixel)
    return rasters.write(path, bands, transform=place, photometric="minisblack", **options)


def strip(path, width, height=40, chunk=256):
    """A Zarr of logits without any data yet."""
    about = {"dtype": "f4", "fill_value": np.nan, "dimension_names": ["band", "y", "x"]}
    return zarr.create_array(path, shape=(3, height, width), chunks=(3, height, chunk), **about)


def add_one_pin(folder, rule):
    classes = [{"name": f"c{number}"} | (rule if number == 0 else {}) for number in range(5)]
    (folder / "legend.json").write_text(json.dumps({"classes": classes}))
    scores = tif(folder / "scores.tif", rasters.speckled(2, 100, 1500, 5, parcel=8, noise=2.5)[1])
    command = "label", scores, "--scores", "logits", "--threads", 2, "--tile", 256, "--legend", folder / "legend.json"
    assert rasters.run(*command, "-o", folder / "map.tif")["status"] == "converged"
    before, pins = rasters.read(folder / "map.tif"), np.full((100, 1500), 255, np.uint8)
    pins[5, 5] = 3
    done = rasters.run(*command, "-o", folder / "map.tif", "--pins", tif(folder / "pins.tif", pins), "--update")
    assert done["status"] == "converged" and done["update"]["woken_tiles"] == 6, "the parent's proof was to be short"
    far = np.count_nonzero((rasters.read(folder / "map.tif") != before)[:, 1024:])
    assert far == 0, "labels have changed three tiles and more beyond the only one that has changed"


def test_one_pin_changes_no_far_label_of_a_converged_map(tmp_path):
    add_one_pin(tmp_path, {"never_beside": ["c1", "c2"]})


@pytest.mark.parametrize("seed", [2, 4])
def test_an_update_without_a_change_proves_the_labels_that_the_map_has(tmp_path, seed):
    classes = [{"name": "c0", "never_beside": ["c1", "c2"]}] + [{"name": f"c{number}"} for number in range(1, 5)]
    (legend := tmp_path / "legend.json").write_text(json.dumps({"classes": classes}))
    scores = tif(tmp_path / "scores.tif", rasters.speckled(seed, 40, 600, 5, parcel=8, noise=2.5)[1])
    command = "label", scores, "--scores", "logits", "--threads", 1, "--tile", 64, "--legend", legend
    first = rasters.run(*command, "-o", tmp_path / "map.tif")
    second, third = (rasters.run(*command, "-o", tmp_path / "map.tif", "--update") for _ in range(2))
    assert second["update"]["woken_tiles"] > 0 == third["update"]["woken_tiles"]
    assert (second["status"], second["digest"], second["score"]) == ("converged", first["digest"], first["score"])
    best = rasters.run(*command, "--tolerance", 0.0001, "--max-rounds", 20, "-o", tmp_path / "best.tif")
    assert second["bound"] >= best["score"]


def read_across_one_update(folder, bucket, edited_columns):
    scores = strip(folder / "scores.zarr", 540_000)
    scores[:, :, :512], scores[:, :, 90_112:90_368] = logits(1, 40, 512), logits(2, 40, 256)
    command = "label", folder / "scores.zarr", *ALONE, "--tile", 256, "-o", "s3://bucket/map.zarr"

    def as_in_the_store():
        shutil.rmtree(folder / "view", ignore_errors=True)
        with bucket.lock:
            return xarray.open_zarr(
                bucket.download(folder / "view") / "map.zarr", chunks=None, mask_and_scale=False
            ).labels

    rasters.run(*command)
    reader = as_in_the_store()
    old, left = reader[:, :512].values, reader[:, :256].values
    for start, stop in edited_columns:
        scores[:, :, start:stop] = logits(3, 40, stop - start)
    rasters.run(*command, "--update")
    new = as_in_the_store()[:, :512].values
    with contextlib.suppress(OSError):
        seen = np.hstack([left, reader[:, 256:512].values])
        assert (seen == old).all() or (seen == new).all(), "the reader has got half of each version, and no error"


def test_a_reader_in_a_store_gets_no_mixture_from_one_update(tmp_path, bucket):
    read_across_one_update(tmp_path, bucket, [(0, 512)])


def move_to_a_store_and_update(folder, bucket, dates, name):
    inputs = [tif(folder / f"y{date}.tif", logits(date, 100, 300)) for date in range(dates)]
    (folder / "maps").mkdir()
    rasters.run("label", *inputs, *ALONE, "-o", folder / "maps" / name)
    bucket.upload(folder / "maps")
    rasters.run("label", *inputs, *ALONE, "-o", f"s3://bucket/maps/{name}", "--update")


@pytest.mark.known_bug("PB15", fails_with="another program has edited")
def test_a_series_that_was_moved_with_its_folder_can_be_updated(tmp_path, bucket):
    move_to_a_store_and_update(tmp_path, bucket, 2, "{date}.tif")


def undo_a_colleagues_pins(folder, up, dates, name):
    (maps := folder / "maps").mkdir()
    cluster, pins = up(2, "--allow-write", maps), np.full((100, 300), 255, np.uint8)
    pins[5:20, 5:20] = 1
    inputs = [tif(folder / f"y{date}.tif", logits(date, 100, 300)) for date in range(dates)]
    command = "label", *inputs, *LOGITS, "--tile", 64, "-o", maps / name, "--pins"
    rasters.run(*command, tif(folder / "a.tif", pins))
    ran = jobs.run(
        *command, tif(folder / "b.tif", pins[:, ::-1].copy()), "--update", "--cluster", cluster.folder, "--detach"
    )
    job = jobs.output_of(ran).split()[-1]
    rig.until(lambda: cluster.status(job)["state"] == "done", "the job's end")
    status = jobs.run("status", job, "--cluster", cluster.folder)
    told = (ran.stderr + status.stdout + status.stderr).replace(str(folder), "")
    assert "undo" in told or "warning" in told, "neither the command nor the job's status says that pins are gone"


def test_a_detached_update_of_a_series_warns_of_pins_that_are_gone(tmp_path, up):
    undo_a_colleagues_pins(tmp_path, up, 2, "{date}.tif")

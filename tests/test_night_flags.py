"""Which of a night's flags may reach the held-out ground."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import rasterio

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

CORNER = rasterio.Affine(10, 0, 500_000, 0, -10, 4_000_000)
CODES = np.uint8([11, 41, 42])
QUICK = "--threads 2 --windows 0"


def run(*words):
    return subprocess.run(
        [sys.executable, "-m", "seamline", *map(str, words)], capture_output=True, text=True, timeout=600
    )


def write(name, bands, left=0, **profile):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    count, height, width = bands.shape
    transform = CORNER @ rasterio.Affine.translation(left, 0)
    with rasterio.open(
        name, "w", "GTiff", width, height, count, "EPSG:32617", transform, bands.dtype, **profile
    ) as raster:
        raster.write(bands)
    return name


def features_of(classes, seed=0):
    signal = classes == np.arange(3)[:, None, None]
    return np.float32(signal + np.random.default_rng(seed).normal(0, 0.5, signal.shape))


def parcels(seed, count=4, side=12):
    return np.random.default_rng(seed).integers(0, 3, (count, count)).repeat(side, 0).repeat(side, 1)


def write_legend():
    Path("legend.json").write_text(json.dumps({"classes": [{"name": f"class {it}", "value": int(it)} for it in CODES]}))


def night(*words, learn="", label=""):
    flags = "--learn-flags", f"{QUICK} {learn}", "--label-flags", f"--threads 2 {label}"
    return run("nightly", "nights", "--legend", "legend.json", "--mosaic", "mosaic.tif", *words, *flags)


def write_held_out_rows(taught=(0, 1, 2)):
    """The scenes to learn from give the classes these places."""
    write_legend()
    truth, rows = parcels(12, 8), np.arange(96)[:, None]
    write("mosaic.tif", features_of(truth))
    write("held-out.tif", np.where(rows >= 72, CODES[truth], np.uint8(255))[None], nodata=255)
    write("wrong.tif", np.where(rows >= 72, CODES[[0, 2, 1]][truth], np.uint8(255))[None], nodata=255)
    write("train/a/features.tif", features_of(parcels(0)))
    write("train/a/annotations.tif", CODES[list(taught)][parcels(0)][None])


def gated_night(label):
    done = night("--train", "train", "--held-out", "held-out.tif", "--min-iou", 0.9, label=label)
    assert Path("nights/current").exists() == (done.returncode == 0)
    return done, json.loads(max(Path("nights").glob("*Z/report.json")).read_text())


@pytest.mark.parametrize(
    "label",
    ["--pins held-out.tif", "--pin=held-out.tif --window 48,0,48x96", "--previous held-out.tif --change-cost 20"],
)
def test_given_labels_do_not_answer_for_the_weights(label):
    write_held_out_rows(taught=(0, 2, 1))
    done, report = gated_night(label)
    assert done.returncode == 1 and "--min-iou is 0.9" in done.stderr, done.stderr
    assert report["held_out"]["learned"]["mean_iou"] < 0.5


@pytest.mark.parametrize(("pins", "code", "judged"), [("held-out.tif", 0, "trial"), ("wrong.tif", 1, "map")])
def test_good_weights_are_published_unless_pins_spoil_the_map(pins, code, judged):
    write_held_out_rows()
    done, report = gated_night(f"--pins {pins}")
    assert (done.returncode, report["judged"]) == (code, judged), done.stderr


@pytest.mark.parametrize("flags", ["--like grid.tif", "--bands 2-4"])
def test_the_mosaics_own_flags_leave_held_out_scenes_alone(flags):
    write_legend()
    truth = parcels(12)
    features = features_of(truth)
    write("mosaic.tif", np.concatenate([features[:1] * 0.5, features]) if "bands" in flags else features)
    write("grid.tif", CODES[truth][None])
    write("drawn.tif", CODES[truth][None])
    write("held-out/a/features.tif", features_of(parcels(10)), left=1000)
    write("held-out/a/annotations.tif", CODES[parcels(10)][None], left=1000)
    done = night("--train", "drawn.tif", "--held-out", "held-out", learn=flags, label=flags)
    assert done.returncode == 0, done.stderr


def test_a_held_out_array_with_all_of_the_mosaics_bands_has_the_same_ones_chosen():
    write_legend()
    features = features_of(parcels(12))[[2, 0, 1, 2]]
    write("mosaic.tif", features)
    write("drawn.tif", CODES[parcels(12)][None])
    Path("held-out/a").mkdir(parents=True)
    np.save("held-out/a/features.npy", np.ascontiguousarray(features.transpose(1, 2, 0)))
    np.save("held-out/a/annotations.npy", CODES[parcels(12)])
    done = night("--train", "drawn.tif", "--held-out", "held-out", "--min-iou", 0.9, label="--bands 2-4")
    assert done.returncode == 0, done.stderr

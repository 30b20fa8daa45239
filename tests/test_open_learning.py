"""Open bugs, which docs/known-issues.md or the README lists: warm starts."""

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


def succeed(*words):
    done = run(*words)
    assert done.returncode == 0, done.stderr
    return done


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


def test_two_neighbours_whose_classes_were_swapped_count_as_corrected():
    write_legend()
    truth = parcels(0, 8, 16)
    truth[:16, :16], truth[:16, 16:32] = 0, 1
    wrong = truth.copy()
    wrong[:16, :16], wrong[:16, 16:32] = 1, 0
    write("mosaic.tif", features_of(truth))
    learn = "learn", "mosaic.tif", "--legend", "legend.json", *QUICK.split(), "--annotations"
    succeed(*learn, write("wrong.tif", CODES[wrong][None]), "-o", "first.json")
    done = succeed(*learn, write("right.tif", CODES[truth][None]), "--weights", "first.json", "-o", "second.json")
    assert "afresh" in done.stderr

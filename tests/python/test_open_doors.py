"""Input that every command should take alike. docs/known-issues.md lists the bugs that are open."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import rasterio
import rasterio.warp
import shapely

import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
UTM = "EPSG:32633"
CORNER = rasterio.Affine(10, 0, 500_000, 0, -10, 5_000_000)
NAMES = ["water", "forest", "crop"]
PROBABILITIES = "--scores", "probabilities"
PROGRAM = sys.executable, "-m", "seamline"


def run(*words):
    return subprocess.run([*PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=240)


def succeed(*words):
    done = run(*words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def report(*words):
    return json.loads(succeed(*words, "--json").splitlines()[-1])


def is_refused(*words):
    """Whether a command refuses its input. Otherwise it must succeed."""
    done = run(*words)
    assert done.returncode in (0, 2), done.stderr
    return done.returncode == 2


def fields(height, width, side=8, seed=0):
    """Squares of random classes."""
    classes = np.random.default_rng(seed).integers(0, 3, (height // side, width // side))
    return classes.repeat(side, 0).repeat(side, 1).astype(np.uint8)


def sure(classes):
    return np.where(np.arange(3)[:, None, None] == classes, 0.9, 0.05).astype(np.float32)


def noisy(classes, lead=1.5):
    noise = np.random.default_rng(1).normal(size=(3, *classes.shape))
    return (lead * (np.arange(3)[:, None, None] == classes) + noise).astype(np.float32)


def at(column, row=0, corner=CORNER):
    return corner @ rasterio.Affine.translation(column, row)


def write(path, bands, transform=CORNER, crs=UTM, nodata=None, **more):
    bands = bands[None] if bands.ndim == 2 else bands
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    count, height, width = bands.shape
    with rasterio.open(path, "w", "GTiff", width, height, count, crs, transform, bands.dtype, nodata, **more) as file:
        file.write(bands)


def write_layer(path, shapes, values, **more):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    shapes = shapely.to_wkb(np.array(shapes, object))
    pyogrio.raw.write(path, shapes, [np.array(values, object)], ["class"], geometry_type="Unknown", crs=UTM, **more)


def write_legend(values=(0, 1, 2)):
    classes = [{"name": name, "value": value} for name, value in zip(NAMES, values, strict=True)]
    Path("legend.json").write_text(json.dumps({"classes": classes}))
    return "--legend", "legend.json"


def test_the_holes_of_a_map_of_bytes_are_no_class_beside_any_truth():
    classes = fields(64, 64)
    write("scores.tif", np.where(np.arange(64) < 16, np.float32("nan"), sure(classes)))
    write("truth.tif", classes.astype(np.uint16), nodata=65535)
    for name in "map.tif", "map.npy":
        succeed("label", "scores.tif", *PROBABILITIES, "-o", name)
    expected = report("evaluate", "map.tif", "truth.tif")["mean_iou"]
    assert report("evaluate", "map.npy", "truth.tif")["mean_iou"] == expected
    assert seamline.evaluate(seamline.label("scores.tif", scores="probabilities"), "truth.tif")["mean_iou"] == expected


def test_the_255_of_a_map_of_bytes_is_a_class_if_a_truth_has_that():
    codes = np.array([1, 2, 255])[fields(64, 64)]
    write("truth.tif", np.uint16(codes), nodata=65535)
    np.save("map.npy", np.uint8(codes))
    assert report("evaluate", "map.npy", "truth.tif")["mean_iou"] == 1


@pytest.mark.parametrize("last", [30, 300])
def test_a_png_has_the_codes_of_its_legend_or_cannot_be_taken_for_a_map(last):
    classes, codes = fields(64, 64), np.array([1, 2, last])
    write("scores.tif", sure(classes))
    legend = write_legend(codes.tolist())
    succeed("label", "scores.tif", *PROBABILITIES, "--smoothing", 0, *legend, "-o", "map.png")
    with rasterio.open("map.png") as picture:
        pixels = picture.read()
    if last < 255:
        assert (pixels == codes[classes]).all()
    else:
        pairs = np.unique(np.vstack([pixels, classes[None]]).reshape(5, -1), axis=1)
        assert pairs.shape[1] == np.unique(pairs[:3], axis=1).shape[1] == 3 and (pixels[3] == 255).all()
        assert is_refused("areas", "map.png", *legend)


@pytest.mark.known_bug("TL8", fails_with="on a different grid")
@pytest.mark.parametrize("command", ["evaluate", "learn"])
@pytest.mark.parametrize("zone", ["EPSG:32634"])
def test_annotations_in_two_zones_are_resampled(command, zone):
    """`label --pins` takes the same files."""
    x, y = pyproj.Transformer.from_crs(4326, UTM, always_xy=True).transform(18, 45)
    corner, classes = rasterio.Affine(10, 0, round(x, -1) - 640, 0, -10, round(y, -1)), fields(48, 128, 16)
    write("map.tif", classes, corner)
    write("scores.tif", noisy(classes), corner)
    write("truth/west.tif", classes[:, :64], corner, nodata=255)
    place = {"src_transform": at(64, 0, corner), "src_crs": UTM, "dst_crs": zone, "dst_resolution": 10}
    east, transform = rasterio.warp.reproject(classes[:, 64:].copy(), **place, src_nodata=255, dst_nodata=255)
    write("truth/east.tif", east, transform, zone, nodata=255)
    if command == "evaluate":
        assert report("evaluate", "map.tif", "truth/*.tif", "--like", "map.tif")["accuracy"] > 0.95
    else:
        succeed(
            "learn", "scores.tif", "--annotations", "truth/*.tif", "--labels", 3, "--like", "map.tif", "-o", "w.json"
        )


@pytest.mark.known_bug("TL13", fails_with="has the unknown class")
@pytest.mark.parametrize("last", [311])
def test_reference_points_may_have_any_code_of_their_map(last):
    """CORINE's codes have three digits."""
    codes = np.array([111, 211, last], np.uint16)[fields(64, 64)]
    write("map.tif", codes, nodata=0)
    pixels = [(x, y) for x in range(0, 64, 8) for y in range(0, 64, 8)]
    points = [shapely.Point(CORNER @ (x + 0.5, y + 0.5)) for x, y in pixels]
    write_layer("points.gpkg", points, [str(codes[y, x]) for x, y in pixels])
    assert seamline.areas("map.tif", reference="points.gpkg")["accuracy"] == 1
    assert seamline.evaluate("map.tif", "points.gpkg")["accuracy"] == 1

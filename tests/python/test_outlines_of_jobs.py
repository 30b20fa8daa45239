"""Vector files are drawn on the grid, with the classes and for the dates that the engine gives their job."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import shapely
import xarray

import jobs
import seamline

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]

UTM, CORNER = "EPSG:32633", rasterio.Affine(10, 0, 500_000, 0, -10, 4_100_000)
NAMES = ["water", "forest", "crop", "town"]
HEIGHT, WIDTH = 24, 64


def write(path, bands, left=0, names=None):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    count, height, width = bands.shape
    transform = CORNER @ rasterio.Affine.translation(left, 0)
    with rasterio.open(path, "w", "GTiff", width, height, count, UTM, transform, bands.dtype) as file:
        file.write(bands)
        if names:
            file.descriptions = names
    return path


def write_boxes(path, columns, field, values):
    """Each takes all rows of a range of columns."""
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    shapes = [shapely.box(*CORNER @ (left, HEIGHT), *CORNER @ (right, 0)) for left, right in columns]
    fields = [np.array(values, object)], [field]
    pyogrio.raw.write(path, shapely.to_wkb(shapes), *fields, geometry_type="Polygon", crs=UTM)
    return path


def logits(random, bands=4, width=WIDTH):
    return np.float32(random.normal(size=(bands, HEIGHT, width)))


def command(*words):
    done = subprocess.run([sys.executable, "-m", "seamline", *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def names_in(path):
    with rasterio.open(path) as file:
        return np.array([file.tags().get(f"CLASS_{code}", "") for code in range(256)])[file.read(1)]


@pytest.mark.parametrize("door", ["command", "python"])
@pytest.mark.parametrize("seed", range(3))
def test_pins_and_an_area_hold_by_name_and_place_on_every_date(seed, door):
    """Only the bands name the classes, some of them are read in another order, and the first date covers the least."""
    random, dates = np.random.default_rng(seed), ["2022", "2023"]
    bands = random.permutation(4)[: random.integers(2, 5)]
    pinned = {date: [NAMES[it] for it in random.permutation(bands)[:2]] for date in dates}
    for date, (left, width) in zip(dates, [(random.integers(16, 24), 16), (0, WIDTH)], strict=True):
        write(f"{date}.tif", logits(random, width=width), left, NAMES)
        write_boxes(f"fixes/{date}.gpkg", [(4, 12), (48, 56)], "class", pinned[date])
        image = Path(write(f"images/{date}.tif", logits(random, 3))).resolve()
        write_boxes(f"images/{date}.gpkg", [(0, WIDTH)], "location", [str(image)])
    options = {
        "scores": "logits",
        "bands": ",".join(str(band + 1) for band in bands),
        "crs": UTM,
        "resolution": 10,
        "pins": "fixes/{date}.gpkg",
        "guide": "images/{date}.gpkg",
        "aoi": write_boxes("county.gpkg", [(2, 60)], "name", ["all"]),
    }
    inputs = [f"{date}.tif" for date in dates]
    if door == "command":
        command("label", *inputs, *(f"--{key}={value}" for key, value in options.items()), "-o", "maps/{date}.tif")
    else:
        seamline.label(inputs, "maps/{date}.tif", **options)
    for date in dates:
        names = names_in(f"maps/{date}.tif")
        assert [set(names[:, 4:12].flat), set(names[:, 48:56].flat)] == [{name} for name in pinned[date]]
    assert np.flatnonzero((names != "").all(axis=0)).tolist() == [*range(2, 60)]


def test_annotations_by_name_follow_the_bands_that_are_read():
    truth = np.arange(WIDTH) // 16 + np.zeros((HEIGHT, 1), int)
    scores = logits(np.random.default_rng(0)) + np.float32(4 * (truth == np.arange(4)[:, None, None]))
    drawn = write_boxes("drawn.gpkg", [(16 * it, 16 * it + 16) for it in range(4)], "class", NAMES)
    reading = write("scores.tif", scores, names=NAMES), "--scores=logits", "--bands=4,3,2,1"
    command("learn", *reading, "--annotations", drawn, "-o", "weights.json")
    labels = seamline.label("scores.tif", weights="weights.json", bands=[4, 3, 2, 1]).labels
    assert (labels == 3 - truth).mean() > 0.95


def test_what_is_drawn_records_its_classes():
    scores = write("scores.tif", logits(np.random.default_rng(0)), names=NAMES)
    command(
        "label", scores, "--scores=logits", "--pin", write_boxes("a.gpkg", [(0, 8)], "class", ["crop"]), "-o", "a.tif"
    )
    (drawn,) = Path(".seamline-drawn").glob("*/drawn.tif")
    with pytest.raises(seamline.BadInput, match="has the code"):
        seamline.label(scores, scores="logits", bands=[2, 3, 4], pins=drawn)


def test_polygons_are_drawn_like_a_tile_index():
    tile = Path(write("tile.tif", logits(np.random.default_rng(0)))).resolve()
    index = write_boxes("index.gpkg", [(0, WIDTH)], "location", [str(tile)])
    with rasterio.open(seamline.rasterize(write_boxes("a.gpkg", [(0, 8)], "class", ["1"]), index, "a.tif")) as file:
        assert (file.transform, (file.read(1) == 1).sum()) == (CORNER, 8 * HEIGHT)


@pytest.mark.parametrize("bands", [[4, 3, 2, 1], [3, 1], [2]])
@pytest.mark.parametrize("classes", [NAMES, [11, 41, 82, 21]])
def test_marginals_are_under_the_classes_of_the_bands_that_are_read(bands, classes):
    array = xarray.DataArray(logits(np.random.default_rng(0)), {"class": classes}, ("class", "y", "x"))
    found = seamline.marginals(array, scores="logits", bands=bands).probabilities
    chosen = array.isel({"class": np.subtract(bands, 1)})
    xarray.testing.assert_equal(found, seamline.marginals(chosen, scores="logits").probabilities)


@pytest.mark.parametrize("form", ["array", "dataset"])
def test_a_transform_without_coordinates_is_kept_or_refused(form):
    array = xarray.DataArray(logits(np.random.default_rng(0)), {"band": NAMES}, ("band", "y", "x"))
    array.attrs = {"crs": UTM, "transform": CORNER}
    model = array if form == "array" else array.to_dataset("band")
    with pytest.raises(seamline.BadInput, match="proj:shape"):
        seamline.label(model, scores="logits")
    whole = model.assign_attrs({"proj:shape": [HEIGHT, WIDTH]})
    assert seamline.label(whole, scores="logits").geotransform == CORNER.to_gdal()
    with pytest.raises(seamline.BadInput):
        seamline.label(whole.isel(x=slice(8, None)), scores="logits")


@pytest.mark.parametrize("name", ["annotations.geojsonl", "annotations.GeoJSON", "Annotations.kmz"])
def test_any_vector_file_beside_a_raster_of_annotations_is_refused(name):
    write("scenes/a/features.tif", logits(np.random.default_rng(0)))
    write("scenes/a/annotations.tif", np.uint8(np.indices((1, HEIGHT, WIDTH))[2] // 32))
    Path("scenes/a", name).write_text(json.dumps({}))
    refused = jobs.run("learn", Path("scenes").resolve(), "--labels=2", "-o", Path("weights.json").resolve())
    assert refused.returncode == 2 and "annotations too" in refused.stderr


@pytest.mark.parametrize("outputs", [{"output": "{date}.tif"}, {"output": "map.tif", "confidence": "{date}.tif"}])
def test_a_single_input_writes_no_file_that_is_named_for_a_series(outputs):
    with pytest.raises(seamline.BadInput, match="is for a series"):
        seamline.label(write("scores.tif", logits(np.random.default_rng(0))), scores="logits", **outputs)
    assert not Path("{date}.tif").exists()

"""Inputs on other grids are resampled as they are read, where PROJ says that their pixels lie."""

import json
from pathlib import Path

import numpy as np
import pyproj
import pytest
import rasterio
from rasterio.transform import Affine
from scipy import ndimage

import jobs
import rasters
import seamline
from rasters import refusal, run, write
from seamline import _native

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

TRUTH, LOGITS = rasters.speckled(1, 300, 280, 4, parcel=30)
BYTES = np.uint8(np.round(255 * rasters.softmax(LOGITS)))
IMAGE = np.uint8(60 * TRUTH + np.random.default_rng(0).integers(9, size=(3, *TRUTH.shape)))
JOB = "--scores", "probabilities", "--threads", 2, "--overwrite", "-o", "map.tif"
OTHER = "--crs", "EPSG:3035", "--resolution", 0.4
WHOLE = {"scores": "probabilities", "threads": 2}

# The source's CRS, the map's, a place in degrees, and the map's pixels in metres.
PLACES = [
    (32630, 27700, -1.5, 53, 1), (2154, 32631, 2.5, 46, 0.2), (28992, 25831, 5.4, 52, 2), (32632, 2056, 8, 47, 10),
    (21781, 32632, 8, 47, 5), (26915, 5070, -92, 40, 1), (32759, 2193, 173, -41, 30), (3577, 32753, 135, -25, 5000),
    (5514, 3035, 15, 50, 1), (6677, 4326, 139.8, 36, 3), (4490, 32649, 110, 30, 10), (4326, 3460, 180, -17, 10),
    (32760, 4326, 180, -17, 10), (32601, 3857, 180, 66, 100), (32633, 3413, 15, 80, 1000),
]  # fmt: skip


def around(code, longitude, latitude, metres, side):
    """A grid of so many pixels each way."""
    x, y = pyproj.Transformer.from_crs(4326, code, always_xy=True).transform(longitude, latitude)
    size = metres / 111e3 if pyproj.CRS(code).is_geographic else metres
    return {"crs": f"EPSG:{code}", "transform": Affine(size, 0, x - size * side / 2, 0, -size, y + size * side / 2)}


def resampled(name, like=None, crs=None, resolution=None):
    """As (bands, y, x), with NaN where there is no data."""
    reader = _native.Reader(name, False, (like, crs, resolution))
    bands, height, width = reader.shape
    values, valid = reader.read(0, 0, height, width)
    values = np.frombuffer(values, np.float32).reshape(height, width, bands).transpose(2, 0, 1)
    return np.where(np.frombuffer(valid, bool).reshape(height, width), values, np.nan)


def positions(source, target):
    """The source's rows and columns of the target's centres, counted from the centre of its first pixel."""
    with rasterio.open(source) as own, rasterio.open(target) as grid:
        rows, columns = np.indices(grid.shape) + 0.5
        way = pyproj.Transformer.from_crs(grid.crs, own.crs, always_xy=True)
        x, y = way.transform(*grid.transform @ (columns, rows))
        x = (
            (x - (middle := (own.bounds.left + own.bounds.right) / 2) + 180) % 360 - 180 + middle
            if own.crs.is_geographic
            else x
        )
        return np.array(~own.transform @ (x, y))[::-1] - 0.5


def nearest(source, target, values, outside):
    return ndimage.map_coordinates(
        np.pad(values, 1, constant_values=outside), positions(source, target) + 1, order=0, mode="nearest"
    )


@pytest.mark.parametrize("source, target, longitude, latitude, metres", PLACES)
def test_each_pixel_is_sampled_where_proj_puts_it(source, target, longitude, latitude, metres):
    write("ramp.tif", np.indices((80, 80), np.float32), **around(source, longitude, latitude, 4 * metres, 80))
    write("like.tif", np.zeros((300, 300), np.uint8), **around(target, longitude, latitude, metres, 300))
    found, expected = resampled("ramp.tif", "like.tif"), positions("ramp.tif", "like.tif")
    inside, outside = (abs(expected - 39.5) < 39.5).all(0), (abs(expected - 39.5) > 40.1).any(0)
    assert inside.mean() > 0.5 and np.isnan(found[:, outside]).all()
    assert abs(found - expected)[:, inside].max() < 1 / 8 / 4


@pytest.mark.parametrize("code, half", [(4326, 180), (3857, 20037508.342789244)])
def test_a_raster_of_the_whole_earth_is_read_on_both_sides_of_the_date_line(code, half):
    values = np.random.default_rng(0).integers(200, size=(360, 720), dtype=np.uint8)
    write("earth.tif", values, crs=f"EPSG:{code}", transform=Affine(half / 360, 0, -half, 0, -half / 360, half / 2))
    write("like.tif", np.zeros((90, 90), np.uint8), **around(32760, 180, -17, 5000, 90))
    rows, columns = positions("earth.tif", "like.tif")
    expected = ndimage.map_coordinates(np.float32(values), [rows, columns], order=1, mode="nearest")
    assert columns.min() < 1 and columns.max() > 718
    assert abs(resampled("earth.tif", "like.tif")[0] - expected).max() < 1


@pytest.mark.parametrize("seed", range(8))
def test_values_are_bilinear_means_of_the_pixels_with_data_and_holes_stay_holes(seed):
    rng = np.random.default_rng(seed)
    kind, bands = [np.uint8, np.float32, np.int16][seed % 3], rng.choice([1, 3, 20])
    values = rng.integers(1, 250, size=(bands, 70, 90)) * (rng.random((bands, 7, 9)) < 0.6).repeat(10, 1).repeat(10, 2)
    has_data = rng.random((70, 90)) < 0.9
    layout = {
        "interleave": ["band", "pixel"][seed % 2],
        "tiled": True,
        "blockxsize": 32,
        "blockysize": 32,
        "compress": "zstd",
    }
    write("a.tif", np.where(has_data, values, 255).astype(kind), nodata=255, photometric="minisblack", **layout)
    turned = Affine.translation(*rng.uniform(-5, 20, 2)) @ Affine.rotation(rng.uniform(-40, 40))
    write(
        "like.tif",
        np.zeros((300, 290), np.uint8),
        transform=rasters.TRANSFORM @ turned @ Affine.scale(rng.uniform(0.2, 1)),
    )
    at, found = positions("a.tif", "like.tif"), resampled("a.tif", "like.tif")

    def spread(plane):
        return ndimage.map_coordinates(np.pad(np.float64(plane * has_data), 1), at + 1, order=1)

    is_clear, is_kept = (abs(at % 1 - 0.5) > 0.01).all(0), nearest("a.tif", "like.tif", has_data, False)
    assert (np.isfinite(found[0]) == is_kept)[is_clear].all()
    expected = np.array([spread(plane) for plane in values]) / spread(1)
    assert abs(found - expected)[:, is_clear & is_kept].max() < (0.4 if kind == np.float32 else 0.9)
    assert kind == np.float32 or not np.nansum(found % 1)


ALBERS = "+proj=aea +lat_1=29.5 +lat_2=45.5 +lat_0=23 +lon_0=-96 +x_0=7000 +datum=WGS84"
CONIC = "+proj=lcc +lat_1=30 +lat_2=60 +lat_0=40 +lon_0=-97 +x_0=7000 +y_0=900 +datum=WGS84"


@pytest.mark.parametrize("crs", [ALBERS, CONIC, "+proj=laea +lat_0=45 +lon_0=-100 +datum=WGS84"])
@pytest.mark.parametrize("form", ["WKT1_GDAL", "WKT1_ESRI", "WKT2_2019"])
def test_a_crs_without_a_code_is_read_and_written_as_proj_means_it(crs, form):
    write("ramp.tif", np.indices((80, 80), np.float32), **around(32615, -92, 40, 40, 80))
    grid = _native.Reader("ramp.tif", False, (None, pyproj.CRS(crs).to_wkt(form), 20))
    written, transform = grid.georeference
    assert pyproj.Transformer.from_crs(crs, written).transform(1e5, 2e6) == pytest.approx((1e5, 2e6), abs=1e-3)
    write("like.tif", np.zeros(grid.shape[1:], np.uint8), crs=crs, transform=Affine.from_gdal(*transform))
    found, expected = resampled("ramp.tif", "like.tif"), positions("ramp.tif", "like.tif")
    inside = (abs(expected - 39.5) < 39.5).all(0)
    assert inside.sum() > 23_000 and abs(found - expected)[:, inside].max() < 1 / 16


def test_finer_pixels_are_averaged():
    write("fine.tif", np.uint8(np.indices((120, 120)).sum(0) % 2 * 200), transform=Affine(1, 0, 5e5, 0, -1, 4e6))
    assert (abs(resampled("fine.tif", None, "EPSG:32633", 5)[0, 1:-1, 1:-1] - 100) <= 1).all()


def test_a_class_that_is_ruled_out_or_certain_stays_so_in_its_own_pixels_only():
    logits = np.where(TRUTH == np.arange(4)[:, None, None], 0, -np.inf).astype(np.float32)
    logits[2, :30], logits[2, :5, :50] = -np.inf, np.inf
    logits[0, :30] = 0
    run("label", write("a.tif", logits), *JOB[2:], "--scores", "logits", "--smoothing", 0, *OTHER)
    found, allowed = rasters.read("map.tif"), np.array([nearest("a.tif", "map.tif", it > -1, False) for it in logits])
    is_allowed = np.take_along_axis(allowed, found[None] % 4, 0)[0]
    assert is_allowed[found != 255].mean() > 0.999 and (found != 255).mean() > 0.8


def test_the_map_is_that_of_a_resampled_copy_however_it_is_read():
    write("a.tif", BYTES, photometric="minisblack")
    write("image.tif", IMAGE.repeat(2, 1).repeat(2, 2), transform=rasters.TRANSFORM @ Affine.scale(0.5))
    done = run("label", "a.tif", "--guide", "image.tif", *JOB, *OTHER)
    with rasterio.open("map.tif") as made:
        where, record = {"crs": made.crs, "transform": made.transform}, " ".join(made.tags().values())
    assert where["crs"] == "EPSG:3035" and abs(where["transform"].c / 0.4 - round(where["transform"].c / 0.4)) < 1e-6
    assert "bilinear" in record and "EPSG:3035" in record
    write("like.tif", rasters.read("map.tif"), **where)
    for name in "a.tif", "image.tif":
        values = resampled(name, "like.tif")
        write(
            f"copy-{name}",
            np.uint8(np.nan_to_num(values)),
            mask=np.isfinite(values[0]),
            photometric="minisblack",
            **where,
        )
    rasters.as_xarray(BYTES).to_zarr("a.zarr")
    mosaic = rasters.write_mosaic("a.vrt", BYTES, [100], [77], photometric="minisblack", tiled=True, interleave="band")
    assert run("label", "copy-a.tif", "--guide", "copy-image.tif", *JOB)["digest"] == done["digest"]
    for name, isa in zip(["a.zarr", mosaic, "parts/*.tif"], jobs.instruction_sets() * 3, strict=False):
        again = run("label", name, "--guide", "image.tif", *JOB, "--like", "like.tif", env={"SEAMLINE_ISA": isa})
        assert again["digest"] == done["digest"], name


def test_no_change_of_datum_is_used_that_the_registry_has_withdrawn():
    write("ramp.tif", np.indices((80, 80), np.float32), **around(4626, 55.5, -21.1, 200, 80))
    write("grid.tif", np.zeros((10, 10), np.uint8), **around(32740, 55.5, -21.1, 100, 10))
    assert np.abs(resampled("ramp.tif", "grid.tif") - positions("ramp.tif", "grid.tif")).max() < 0.02
    write("angola.tif", BYTES, photometric="minisblack", **around(4220, 16, -12, 10, 280))
    assert "datums" in refusal("label", "angola.tif", *JOB, "--crs", "EPSG:32733", "--resolution", 10)


def test_codes_are_taken_from_the_nearest_pixel():
    write("a.tif", BYTES, photometric="minisblack")
    codes = np.uint8(3 * (np.indices((40, 30)).sum(0) % 2))
    write("codes.tif", codes, transform=rasters.TRANSFORM @ Affine.translation(50.3, 20.2) @ Affine.scale(3))
    assert "--like" in refusal("label", "a.tif", "--pins", "codes.tif", *JOB)
    for flags in ["--pins"], ["--change-cost", 50, "--previous"]:
        run("label", "a.tif", *flags, "codes.tif", *JOB, *OTHER)
        expected = nearest("codes.tif", "map.tif", codes, 255)
        assert (rasters.read("map.tif") == expected)[expected != 255].mean() > 0.999
    assert "--like" in refusal("evaluate", "map.tif", "codes.tif")
    scores = json.loads(jobs.succeed("evaluate", "map.tif", "codes.tif", "--like", "map.tif", "--json"))
    assert scores["accuracy"] == 1 and scores == seamline.evaluate("map.tif", "codes.tif", like="map.tif")
    run("label", "a.tif", "--aoi", "codes.tif", *JOB, *OTHER)
    assert ((rasters.read("map.tif") != 255) == (expected == 3)).mean() > 0.999


@pytest.mark.parametrize("finer, turn, last", [(3.3, 0, 3), (1, 40, 3), (10, 20, 255), (150, 5, 3)])
def test_no_pin_is_lost_between_the_centres_of_the_map(finer, turn, last):
    rng, codes, side = np.random.default_rng(turn), np.array([0, 1, 2, last]), 20 if finer > 99 else 90
    write("a.tif", BYTES[:, :side, :side], photometric="minisblack")
    onto_the_map = Affine.translation(3.2, -2.7) @ Affine.rotation(turn) @ Affine.scale(1 / finer)
    free = 65535 if last == 255 else 255
    pins = np.full((int(side * finer),) * 2, free, np.uint16)
    # Each pin is alone in its pixel of the map, and is not at the very edge of that.
    expected = np.full((side, side), -1)
    for row, column in rng.integers(len(pins), size=(150, 2)):
        x, y = onto_the_map @ (column + 0.5, row + 0.5)
        if (
            min(x, y) > 0
            and max(x, y) < side
            and all(0.03 < it % 1 < 0.97 for it in (x, y))
            and expected[int(y), int(x)] < 0
        ):
            pins[row, column] = expected[int(y), int(x)] = codes[(BYTES[:, int(y), int(x)].argmax() + 1) % 4]
    write("pins.tif", pins, transform=rasters.TRANSFORM @ onto_the_map, nodata=65535)
    legend = {"classes": [{"name": f"c{code}", "value": int(code)} for code in codes]}

    def labels(**more):
        return seamline.label("a.tif", like="a.tif", legend=legend, smoothing=0, **WHOLE, **more).labels

    pinned, plain = labels(pins="pins.tif", tile=32), labels()
    assert (expected >= 0).sum() > 40 and (pinned == expected)[expected >= 0].all()
    # A pin as large as a pixel may also lie on a neighbour's centre.
    assert (pinned != plain)[expected < 0].sum() <= (finer == 1) * (expected >= 0).sum() // 3


def test_pins_as_large_as_the_pixels_do_not_spread_when_they_lie_halfway_between():
    write("a.tif", BYTES[:, :20, :20], photometric="minisblack")
    plain = seamline.label("a.tif", smoothing=0, **WHOLE).labels
    pins = np.full((20, 20), 255, np.uint8)
    pins[10, 10] = min({0, 1, 2, 3} - set(plain[9:12, 9:12].ravel().tolist()))
    write("pins.tif", pins, transform=rasters.TRANSFORM @ Affine.translation(0.5, 0.5))
    assert (seamline.label("a.tif", like="a.tif", pins="pins.tif", smoothing=0, **WHOLE).labels != plain).sum() == 1


def test_a_guide_with_the_same_pixels_may_have_another_extent():
    scores = write(
        "a.tif",
        BYTES[:, 40:200, 30:250],
        photometric="minisblack",
        transform=rasters.TRANSFORM @ Affine.translation(30, 40),
    )
    cut = write("cut.tif", IMAGE[:, 40:200, 30:250], transform=rasters.TRANSFORM @ Affine.translation(30, 40))
    for window in [], ["--window", "10,20,100x90"]:
        digests = {
            run("label", scores, "--guide", guide, *JOB, *window)["digest"] for guide in (cut, write("all.tif", IMAGE))
        }
        assert len(digests) == 1
    neighbour = write("next.tif", IMAGE, transform=rasters.TRANSFORM @ Affine.translation(230, 0))
    assert "different grid" in refusal("label", scores, "--guide", neighbour, *JOB)


def test_the_dates_of_a_series_share_the_grid_that_holds_them_all():
    write("2020.tif", BYTES[:, :90, :90], photometric="minisblack")
    write(
        "2021.tif",
        BYTES[:, 50:140, 50:140],
        photometric="minisblack",
        transform=rasters.TRANSFORM @ Affine.translation(50, 50),
    )
    run("label", "2020.tif", "2021.tif", *JOB[:-1], "map-{date}.tif", *OTHER)
    expected = np.minimum(*(nearest(f"{year}.tif", "map-2020.tif", np.zeros((90, 90)), 1) for year in (2020, 2021)))
    has_label = rasters.read("map-2021.tif") != 255
    assert (has_label == (expected == 0)).mean() > 0.999 and has_label.sum() > 0.99 * 14_600 * (0.3 / 0.4) ** 2


@pytest.mark.parametrize("named", [(), ("--changed", "parts/0 0.tif")])
def test_an_update_reads_only_around_the_file_that_has_changed(named):
    _, logits = rasters.speckled(2, 400, 400, 3)
    mosaic = rasters.write_mosaic("a.vrt", logits, [100, 200, 300], [100, 200, 300])
    job = mosaic, "--scores", "logits", "--threads", 2, "--tile", 32, "--crs", "EPSG:3035", "--resolution", 0.3
    run("label", *job, "-o", "map.tif")
    before = rasters.read("map.tif")
    write("parts/0 0.tif", 9 * logits[::-1, :100, :100].copy())
    done = run("label", *job, "-o", "map.tif", "--update", *named)
    fresh = run("label", *job, "-o", "fresh.tif")
    assert done["score"] <= fresh["bound"] and fresh["score"] <= done["bound"]
    after = rasters.read("map.tif")
    assert (after == rasters.read("fresh.tif")).mean() > 0.995 > (after == before).mean()
    assert (after == before)[250:].all()
    assert "cannot be updated" in refusal("label", *job[:-1], 0.5, "-o", "map.tif", "--update")


def test_arrays_vector_files_learning_and_predict_take_the_same_grid():
    coarse = rasters.as_xarray(BYTES)["logits"].coarsen(y=4, x=4).mean().astype(np.uint8)
    coarse = coarse.rio.write_transform(rasters.TRANSFORM @ Affine.scale(4))
    image = rasters.as_xarray(IMAGE)["logits"].rename({"class": "band"})
    corners = [rasters.TRANSFORM @ corner for corner in [(8, 8), (20, 8), (20, 30), (8, 30), (8, 8)]]
    feature = {"type": "Feature", "properties": {"class": 3}, "geometry": {"type": "Polygon", "coordinates": [corners]}}
    crs = {"type": "name", "properties": {"name": "EPSG:32633"}}
    Path("pins.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": [feature]}))
    labels = seamline.label(coarse, guide=image, like=image, pins="pins.geojson", **WHOLE).labels
    assert labels.shape == TRUTH.shape and (labels[8:30, 8:20] == 3).all() and (labels == TRUTH).mean() > 0.98

    coarse.rio.to_raster("coarse.tif", photometric="minisblack")
    write("image.tif", IMAGE)
    write("truth.tif", TRUTH[::2, ::2], transform=rasters.TRANSFORM @ Affine.scale(2))
    how = {"guide": "image.tif", "like": "image.tif", **WHOLE}
    weights = seamline.learn("coarse.tif", annotations="truth.tif", max_rounds=3, **how)
    assert (seamline.label("coarse.tif", weights=weights, **how).labels == TRUTH).mean() > 0.95

    store = seamline.predict(
        lambda window: window / 9, "image.tif", "p.zarr", 128, 0, crs=pyproj.CRS(3035), resolution=0.4
    )
    assert (np.isnan(resampled(store)[0]) >= np.isnan(resampled("image.tif", None, "EPSG:3035", 0.4)[0])).all()
    assert "3035" in _native.Reader(store).georeference[0]


NAD27 = {"crs": "EPSG:26714", "transform": Affine(1, 0, 5e5, 0, -1, 44e5)}
MISTAKES = {
    "give both": ({}, "--crs", "EPSG:3035"),
    "the whole grid": ({}, "--like", "a.tif", "--resolution", 3),
    "above 0": ({}, "--crs", "EPSG:3035", "--resolution", -1),
    "--crs will not do": ({}, "--crs", "EPSG:1", "--resolution", 1),
    "PROJ string": ({}, "--crs", ALBERS, "--resolution", 1),
    "unit of --crs": ({}, "--crs", "EPSG:4326", "--resolution", 10),
    "beyond the world": ({"crs": "EPSG:4326", "transform": Affine(1, 0, 0, 0, -1, 99)}, "--crs", "EPSG:3857", "--resolution", 1e4),
    "datum grid": (NAD27, "--crs", "EPSG:5070", "--resolution", 1),
    "only by its EPSG code": ({"crs": "+proj=stere +lat_0=45 +lon_0=10 +datum=WGS84"}, *OTHER),
    "wholly outside": ({"crs": "EPSG:32634"}, "--like", "like.tif"),
    "georeference": ({"crs": None, "transform": None}, "--like", "like.tif"),
}  # fmt: skip


@pytest.mark.parametrize("words", MISTAKES)
def test_a_grid_that_will_not_do_is_refused(words):
    where, *flags = MISTAKES[words]
    write("like.tif", TRUTH)
    assert words in refusal(
        "label", write("a.tif", BYTES[:, :20, :20], photometric="minisblack", **where), *JOB, *flags
    )

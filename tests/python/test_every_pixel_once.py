"""The products lose no pixel and count none twice, keep names as they are written, and publish only what is whole."""

import contextlib
import json
import os
import sqlite3
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import rasterio
import shapely

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

WHOLE = shapely.box(499_000, 4_099_000, 501_000, 4_101_000)


def write_layer(path, shapes, values, field="name", crs="EPSG:32633"):
    columns = [np.array(values, object)]
    pyogrio.raw.write(path, shapely.to_wkb(shapes), columns, [field], geometry_type="Unknown", crs=crs)
    return path


def counts(classes):
    return {it["value"]: it["pixels"] for it in classes if it["pixels"]}


def write_named(path, codes, names, **options):
    with rasterio.open(rasters.write(path, codes, **options), "r+") as file:
        file.update_tags(**{f"CLASS_{code}": name for code, name in names.items()})
    return path


@pytest.mark.parametrize(
    "kind, nodata, named",
    [(np.uint16, 65535, 253), (np.uint8, 254, 253), (np.uint8, 0, 253), (np.uint16, None, 300), (np.uint16, None, 253)],
)
def test_an_unnamed_255_is_a_class_of_a_map_that_does_not_need_it_for_holes(kind, nodata, named):
    codes = kind([[named, 255, 255, named if nodata is None else nodata]])
    expected = {named: 1 + (nodata is None), 255: 2}
    write_named("map.tif", codes, {named: "water"}, nodata=nodata)
    assert counts(seamline.areas("map.tif")["classes"]) == expected
    assert 255 in pyogrio.raw.read(seamline.polygons("map.tif", "map.gpkg"))[3][0]
    (sheet,) = seamline.sheets("map.tif", write_layer("index.gpkg", [WHOLE], ["all"]), "{name}.tif")
    assert counts(seamline.areas(sheet)["classes"]) == expected
    nameless = rasters.write("nameless.tif", codes, nodata=nodata)
    assert counts(seamline.diff(nameless, "map.tif")["unchanged"]) == expected


def test_255_is_a_hole_among_named_classes_if_the_map_has_no_other_mark():
    write_named("map.tif", np.uint8([[1, 255]]), {1: "water"})
    assert counts(seamline.areas("map.tif")["classes"]) == {1: 1}


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_the_holes_of_a_published_map_are_no_class(name):
    _, logits = rasters.speckled(0, 40, 50, classes=2)
    logits[:, :10] = np.nan
    legend = {"classes": [{"name": "water"}, {"name": "land"}]}
    seamline.label(rasters.write("scores.tif", logits), name, scores="logits", legend=legend, threads=1)
    assert sum(counts(seamline.areas(name)["classes"]).values()) == 30 * 50


def bricks(seed, grid, side):
    """Rows of slanted bricks in degrees, which cover a map. Where two meet, the next row has no vertex."""
    random, corners = np.random.default_rng(seed), np.array([[0, side, side, 0], [0, 0, side, side]])
    x, y = pyproj.Transformer.from_crs(32633, 4326, always_xy=True).transform(*grid @ tuple(corners))
    shapes, rows = [], np.linspace(y.min() - 0.5, y.max() + 0.5, 60)
    for south, north in zip(rows, rows[1:], strict=False):
        ends = [x.min() - 0.5, *np.sort(random.uniform(x.min(), x.max(), random.integers(5))), x.max() + 0.5]
        shapes += [shapely.box(west, south, east, north) for west, east in zip(ends, ends[1:], strict=False)]
    slant = 0.1 * (seed % 2)
    return shapely.transform(shapes, lambda points: points + np.outer(points[:, 0] - x.mean(), (0, slant)))


@pytest.mark.parametrize("seed", range(2))
def test_neighbours_in_another_crs_need_not_share_their_vertices(seed):
    side, grid = 600, rasterio.Affine(500, 0, 300_000, 0, -500, 5_200_000)
    rasters.write("map.tif", np.ones((side, side), np.uint8), transform=grid)
    shapes = bricks(seed, grid, side)
    write_layer("bricks.gpkg", shapes, [f"b{it}" for it in range(len(shapes))], crs="EPSG:4326")

    covers = np.zeros((side, side), int)
    for sheet in seamline.sheets("map.tif", "bricks.gpkg", "sheets/{name}.tif", threads=2):
        with rasterio.open(sheet) as file:
            left, top = map(round, ~grid @ (file.transform.c, file.transform.f))
            covers[top : top + file.height, left : left + file.width] += file.read(1) == 1
    assert (covers == 1).all()
    zones = seamline.areas("map.tif", zones="bricks.gpkg", zone_field="name", threads=2)["zones"]
    assert sum(it["pixels"] for zone in zones for it in zone["classes"]) == side * side
    write_layer("area.gpkg", shapes, ["1"] * len(shapes), "class", "EPSG:4326")
    assert (rasters.read(seamline.rasterize("area.gpkg", "map.tif", "area.tif")) == 1).all()


@pytest.mark.parametrize("ending", ["geojson", "geojsonl"])
@pytest.mark.parametrize("names", [["12-05-06", "36-11-30"], ["10:15", "10:15:00"]])
def test_names_that_look_like_dates_stay_as_they_are(ending, names):
    rasters.write("map.tif", np.ones((4, 4), np.uint8))
    index = write_layer(f"index.{ending}", [WHOLE, WHOLE], names)
    assert [it["zone"] for it in seamline.areas("map.tif", zones=index, zone_field="name")["zones"]] == names
    assert seamline.sheets("map.tif", index, "{name}.tif") == [f"{name}.tif" for name in names]


def write_tiles():
    """Two tiles of one map, and its codes."""
    codes = np.uint8(np.arange(32).reshape(8, 4) % 3)
    Path("tiles").mkdir()
    for top in (0, 4):
        grid = rasters.TRANSFORM @ rasterio.Affine.translation(0, top)
        with rasterio.open(rasters.write(f"tiles/{top}.tif", codes[top : top + 4], transform=grid), "r+") as file:
            file.write_colormap(1, {1: (1, 2, 3, 255)})
    return codes


def test_a_map_may_be_a_tile_index_in_a_geopackage():
    codes, files, footprints = write_tiles(), ["tiles/0.tif", "tiles/4.tif"], []
    for name in files:
        with rasterio.open(name) as file:
            footprints.append(shapely.box(*file.bounds))
    write_layer("tiles.gpkg", footprints, files, "location")
    assert counts(seamline.areas("tiles.gpkg")["classes"]) == dict(enumerate(np.bincount(codes.ravel())))
    (sheet,) = seamline.sheets("tiles.gpkg", write_layer("index.gpkg", [WHOLE], ["all"]), "{name}.tif")
    assert (rasters.read(sheet) == codes).all()


def test_sheets_take_a_map_that_is_a_pattern_with_its_colours():
    codes = write_tiles()
    (sheet,) = seamline.sheets("tiles/*.tif", write_layer("index.gpkg", [WHOLE], ["all"]), "{name}.tif")
    with rasterio.open(sheet) as file:
        assert (file.read(1) == codes).all() and file.colormap(1)[1] == (1, 2, 3, 255)


def content(geopackage):
    with contextlib.closing(sqlite3.connect(geopackage)) as database:
        queries = "name, sql from sqlite_master", "* from map", "* from rtree_map_geom", "* from gpkg_ogr_contents"
        queries += ("min_x, min_y, max_x, max_y from gpkg_contents",)
        return [sorted(database.execute(f"select {query}"), key=repr) for query in queries]


UNDER_LIMITS = """
import json, resource, sys, seamline
failures = []
for limit in json.loads(sys.argv[1]):
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))
    try:
        seamline.polygons("map.tif", f"{limit}/map.gpkg", threads=1)
    except seamline.Failed:
        failures.append(limit)
print(json.dumps(failures))
"""


def test_a_geopackage_is_whole_or_absent_wherever_its_disk_ends():
    rasters.write("map.tif", np.random.default_rng(0).integers(0, 4, (24, 24), np.uint8))
    size = os.path.getsize(seamline.polygons("map.tif", "whole/map.gpkg"))
    limits = [*range(size // 4, size, 8192), 2 * size]
    done = subprocess.run([sys.executable, "-c", UNDER_LIMITS, json.dumps(limits)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    failures = json.loads(done.stdout)
    assert limits[0] in failures and limits[-1] not in failures
    for limit in limits:
        if limit in failures:
            assert not os.path.exists(f"{limit}/map.gpkg")
        else:
            assert content(f"{limit}/map.gpkg") == content("whole/map.gpkg")


@pytest.mark.parametrize("as_xarray", [False, True])
def test_the_holes_of_a_result_are_no_class_beside_a_truth_of_16_bits(as_xarray):
    truth, logits = rasters.speckled(0, 40, 50, classes=3, parcel=10)
    logits[:, :10] = np.nan
    scores = rasters.as_xarray(logits)["logits"] if as_xarray else rasters.write("scores.tif", logits)
    result = seamline.label(scores, scores="logits", threads=1)
    result.save("map.tif")
    rasters.write("truth.tif", np.uint16(truth), nodata=65535)
    assert seamline.evaluate(result, "truth.tif") == seamline.evaluate("map.tif", "truth.tif")


def test_a_report_that_cannot_be_written_is_a_failure():
    rasters.write("map.tif", np.ones((4, 4), np.uint8))
    buffered = {name: value for name, value in os.environ.items() if name != "PYTHONUNBUFFERED"}
    with open("/dev/full", "w") as full:
        words = [sys.executable, "-m", "seamline", "areas", "map.tif", "--json"]
        done = subprocess.run(words, stdout=full, stderr=subprocess.PIPE, text=True, env=buffered)
    assert done.returncode == 1 and done.stderr.startswith("error: ")

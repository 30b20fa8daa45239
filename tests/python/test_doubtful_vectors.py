"""Vector files and their flags are heeded in full, or refused."""

import json
import subprocess
import sys

import numpy as np
import pyogrio.raw
import pytest
import rasterio
import shapely

import rasters
import seamline
import stores

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]
GRID = rasterio.Affine(10, 0, 500000, 0, -10, 4100000)
LOGITS = rasters.speckled(1, 50, 200, 3)[1]


def draw(path, shape, crs="EPSG:32633"):
    pyogrio.raw.write(path, shapely.to_wkb([shape]), [np.array([1])], ["class"], geometry_type="Unknown", crs=crs)
    return path


def refusal(words):
    ended = subprocess.run([sys.executable, "-m", "seamline", *words.split()], capture_output=True, text=True)
    assert ended.returncode == 2, ended.stderr
    return ended.stderr


@pytest.mark.parametrize("words", ["label a.tif --pins", "learn a.tif --annotations", "rasterize a.gpkg --layer"])
def test_a_flag_that_is_given_twice_is_refused(words):
    assert "multiple times" in refusal(f"{words} one {words.split()[-1]}=other -o out.tif")


def test_a_margin_around_a_raster_is_refused():
    rasters.write("scores.tif", LOGITS)
    rasters.write("area.tif", np.ones((20, 20), np.uint8))
    assert "has a margin only" in refusal("label scores.tif --scores logits --aoi area.tif --aoi-margin 9 -o map.tif")
    with pytest.raises(seamline.BadInput, match="has a margin only"):
        seamline.label("scores.tif", scores="logits", aoi="area.tif", aoi_margin=9)


@pytest.mark.parametrize("metres", [0.5, 3, 9.5])
def test_a_road_that_is_narrower_than_a_pixel_shows_all_along(metres):
    like = rasters.write("scores.tif", LOGITS, transform=GRID)
    road = shapely.LineString([GRID @ (5, 20.2), GRID @ (190, 27.9), GRID @ (188.4, 60)])
    columns = np.arange(5, 190)
    rows = np.interp(columns + 0.5, [5, 190], [20.2, 27.9]).astype(int)
    line = seamline.rasterize(draw("line.gpkg", road), like, "line.tif", line_width=metres)
    polygon = seamline.rasterize(draw("polygon.gpkg", road.buffer(metres / 2)), like, "polygon.tif")
    for burnt in (line, polygon):
        assert (rasters.read(burnt)[rows, columns] == 1).all()


def test_so_does_a_track_that_leaves_a_wide_yard():
    like = rasters.write("scores.tif", LOGITS, transform=GRID)
    yard = shapely.box(*GRID @ (5.7, 45.3), *GRID @ (45.3, 5.7))
    track = shapely.LineString([GRID @ (40, 20.2), GRID @ (190, 27.9)]).buffer(1.5)
    is_burnt = rasters.read(seamline.rasterize(draw("farm.gpkg", yard | track), like, "farm.tif")) == 1
    columns = np.arange(40, 190)
    assert is_burnt[np.interp(columns + 0.5, [40, 190], [20.2, 27.9]).astype(int), columns].all()
    assert is_burnt[:, :45].sum() == 39 * 39


def test_a_strip_of_whole_pixels_gets_no_others():
    like, strip = rasters.write("scores.tif", LOGITS, transform=GRID), shapely.box(*GRID @ (5, 21), *GRID @ (95, 20))
    assert (rasters.read(seamline.rasterize(draw("strip.gpkg", strip), like, "strip.tif")) == 1).sum() == 90


@pytest.mark.parametrize("ending", ["gpkg", "geojson"])
@pytest.mark.parametrize("role", ["pins", "aoi"])
def test_degrees_are_not_taken_for_pixels(role, ending):
    drawn = draw(f"drawn.{ending}", shapely.box(15.0001, 37.0451, 15.0003, 37.0453), "EPSG:4326")
    with pytest.raises(seamline.BadInput, match="has no georeference"):
        seamline.label(LOGITS, scores="logits", **{role: drawn})


@pytest.mark.parametrize(
    "name, crs, is_trusted", [("a.geojson", None, True), ("a.gpkg", None, False), ("a.gpkg", "EPSG:4326", True)]
)
def test_a_layer_in_pixels_lies_on_a_bare_array(name, crs, is_trusted):
    pins = draw(name, shapely.box(10, 5, 150, 30), crs)
    assert (seamline.label(LOGITS, scores="logits", pins=pins, trust_input=is_trusted).labels[5:30, 10:150] == 1).all()


def test_so_does_plain_geojson_that_cannot_be_in_degrees():
    pins = draw("a.geojson", shapely.box(10, 5, 150, 95), None)
    assert (seamline.label(LOGITS, scores="logits", pins=pins).labels[5:95, 10:150] == 1).all()


@pytest.mark.parametrize("role", ["pins", "aoi"])
def test_a_map_is_updated_in_python_after_its_polygons_were_edited(role):
    scores = rasters.write("scores.tif", LOGITS, transform=GRID)
    for bottom, update in (20, False), (40, True):
        drawn = draw("drawn.geojson", shapely.box(*GRID @ (10, bottom), *GRID @ (40, 10)))
        seamline.label(scores, "map.tif", scores="logits", update=update, **{role: drawn})
    added = rasters.read("map.tif")[20:40, 10:40]
    assert (added == 1 if role == "pins" else added != 255).all()


def test_a_legend_at_a_url_gives_the_classes_of_polygons(tmp_path):
    classes = [{"name": name, "value": value} for name, value in zip("abc", (7, 8, 1), strict=True)]
    (tmp_path / "legend.json").write_text(json.dumps({"classes": classes}))
    scores = rasters.write("scores.tif", LOGITS, transform=GRID)
    how = {"scores": "logits", "pins": draw("pins.gpkg", shapely.box(*GRID @ (10, 40), *GRID @ (40, 10)))}
    with stores.web(tmp_path) as port:
        url = f"http://127.0.0.1:{port}"
        seamline.label(scores, "map.tif", legend=f"{url}/legend.json", **how)
        with pytest.raises(seamline.BadInput, match="no such"):
            seamline.label(scores, legend=f"{url}/absent.json", **how)
    assert (rasters.read("map.tif")[10:40, 10:40] == 1).all()

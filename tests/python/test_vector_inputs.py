"""Vector files as they come, in the commands of the Python package."""

import json
import subprocess
import sys

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import rasterio
import shapely
from scipy import ndimage

import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

UTM, NAMES = "EPSG:32633", ["field", "forêt", "lake"]
LEGEND = {"classes": [{"name": name, "value": 10 + index} for index, name in enumerate(NAMES)]}
READ = ["--scores", "logits", "--smoothing", "1"]


def box(top, left, bottom, right):
    return shapely.box(*(rasters.TRANSFORM @ (left, bottom)), *(rasters.TRANSFORM @ (right, top)))


def draw(path, shapes, classes, crs=UTM, field="class", **more):
    there = pyproj.Transformer.from_crs(UTM, crs, always_xy=True)
    shapes = shapely.transform(np.array(shapes, object), lambda points: np.column_stack(there.transform(*points.T)))
    fields = {field: np.array(classes, object)} | {name: np.array(values) for name, values in more.items()}
    kind = "Polygon" if path.endswith(".shp") else "Unknown"
    pyogrio.raw.write(path, shapely.to_wkb(shapes), [*fields.values()], [*fields], geometry_type=kind, crs=crs)
    return path


def run(*words, code=0):
    ended = subprocess.run([sys.executable, "-m", "seamline", *words], capture_output=True, text=True)
    assert ended.returncode == code, ended.stderr
    return json.loads(ended.stdout.splitlines()[-1]) if "--json" in words and not code else ended.stderr


@pytest.fixture
def truth():
    """Three stripes, and a network that is right in most pixels."""
    truth = np.broadcast_to(np.arange(120) // 40, (90, 120))
    rasters.write(
        "scores.tif", np.float32(2 * np.eye(3)[truth].T.mT + np.random.default_rng(0).normal(size=(3, 90, 120)))
    )
    with open("legend.json", "w") as file:
        json.dump(LEGEND, file)
    return truth


@pytest.mark.parametrize("name, crs", [("a.geojson", "EPSG:4326"), ("a.gpkg", "EPSG:3035"), ("a.shp", "EPSG:3857")])
def test_pins_in_any_crs_and_format_give_the_map_of_their_raster(truth, name, crs):
    shapes = [box(10, 5, 30, 25), box(80, 100, 200, 300), box(5000, 0, 5100, 50)]
    draw(name, shapes, ["forêt", "field", "lake"], crs, field="CLASS")
    pins = np.full((1, 90, 120), 255, np.uint8)
    pins[0, 10:30, 5:25], pins[0, 80:, 100:] = 11, 10
    label = ["label", *READ, "--legend", "legend.json", "scores.tif", "--json", "-o", "map.tif", "--pins"]
    assert run(*label, name)["digest"] == run(*label, str(rasters.write("pins.tif", pins)))["digest"]


def test_an_empty_layer_pins_nothing_and_an_edit_is_seen(truth):
    label = ["label", "scores.tif", *READ, "--json", "-o", "map.npy"]
    with open("fixes.geojson", "w") as file:
        json.dump({"type": "FeatureCollection", "features": []}, file)
    run(*label)
    free = np.load("map.npy")
    run(*label, "--pins=fixes.geojson")
    assert (np.load("map.npy") == free).all()
    run(*label, "--pins", draw("fixes.geojson", [box(0, 0, 20, 20)], ["2"]))
    assert (np.load("map.npy")[:20, :20] == 2).all() and not (free[:20, :20] == 2).any()


def test_a_geojson_that_does_not_say_that_it_is_projected_is_refused(truth):
    feature = {"type": "Feature", "properties": {"class": 1}, "geometry": shapely.geometry.mapping(box(0, 0, 9, 9))}
    with open("fixes.geojson", "w") as file:
        json.dump({"type": "FeatureCollection", "features": [feature]}, file)
    assert "really is in EPSG:4326" in run(
        "label", "scores.tif", *READ, "--pins", "fixes.geojson", "-o", "m.tif", code=2
    )


def test_a_line_is_connected_and_has_its_width_on_the_ground(truth):
    line = shapely.LineString([rasters.TRANSFORM @ (3, 3), rasters.TRANSFORM @ (100, 80)])
    width = 8 * rasters.TRANSFORM.a
    draw("road.gpkg", [line], ["1"], metres=[width])
    assert ndimage.label(rasters.read(seamline.rasterize("road.gpkg", "scores.tif", "thin.tif")) == 1)[1] == 1

    to_degrees = pyproj.Transformer.from_crs(UTM, "EPSG:4326", always_xy=True)
    west, north = to_degrees.transform(*(rasters.TRANSFORM @ (-20, -20)))
    pitch = rasters.TRANSFORM.a / 200_000
    degrees = {"crs": "EPSG:4326", "transform": rasterio.Affine(pitch, 0, west, 0, -pitch, north)}
    rasters.write("degrees.tif", np.zeros((1, 400, 600), np.uint8), **degrees)
    for like, given in [("scores.tif", f"{width}m"), ("degrees.tif", "metres")]:
        wide = seamline.rasterize("road.gpkg", like, f"wide-{like}", line_width=given)
        (road,) = seamline.areas(wide)["classes"]
        assert road["hectares"] * 10_000 == pytest.approx(line.length * width, rel=0.03)


def test_one_mosaic_and_one_layer_are_enough_to_learn_from_and_to_score_against(truth):
    draw("train.geojson", [box(0, 40 * n, 45, 40 * n + 40) for n in range(3)], NAMES, "EPSG:4326")
    draw("test.gpkg", [box(50, 40 * n, 90, 40 * n + 40) for n in range(3)], NAMES)
    learn = ["learn", "--legend", "legend.json", "--json", "-o", "weights.json"]
    from_a_layer = run(*learn, "scores.tif", "--annotations", "train.geojson", "--validate", "test.gpkg")

    subprocess.run(
        "mkdir -p s/a && cp scores.tif s/a/features.tif && cp train.geojson s/a/annotations.geojson", shell=True
    )
    assert run(*learn, "s")["weights_digest"] == from_a_layer["weights_digest"]

    draw("fixes.gpkg", [box(0, 0, 5, 5)], ["lake"])
    run("label", "scores.tif", "--weights", "weights.json", "--pins", "fixes.gpkg", "-o", "map.tif")
    labels = rasters.read("map.tif")
    assert (labels[:5, :5] == 12).all()
    accuracy = run("evaluate", "map.tif", "test.gpkg", "--json")["accuracy"]
    assert accuracy == pytest.approx((labels == truth + 10)[50:].mean()) and accuracy > 0.95

    label = ["label", "scores.tif", "--weights", "weights.json", "--pins", "fixes.gpkg", "-o", "map.tif", "--tile=32"]
    run(*label)
    draw("fixes.gpkg", [box(0, 0, 5, 5), box(70, 40, 80, 50)], ["lake"] * 2)
    assert run(*label, "--update", "--json")["update"]["changed_tiles"] == 1
    with rasterio.open("scores.tif", "r+") as scores:
        scores.write(scores.read(window=((0, 20), (0, 20))), window=((0, 20), (100, 120)))
    assert 1 <= run(*label, "--update", "--json")["update"]["changed_tiles"] < 12
    labels = rasters.read("map.tif")
    assert (labels[70:80, 40:50] == 12).all() and (labels[:20, 100:] == 10).mean() > 0.5


GRIDS = {
    "UTM": (UTM, 15, 37, 1000),
    "UTM over the date line": ("EPSG:32760", 179.9, -16, 1000),
    "degrees over the date line": ("EPSG:4326", 179.5, -16, 0.02),
    "degrees from 0 to 360": ("EPSG:4269", 190, 55, 0.02),
    "Mercator over the date line": ("EPSG:3857", 179.8, -16, 1000),
    "the pole in the middle": ("EPSG:3031", -45, -89.0239, 3000),
    "Fiji's own grid": ("EPSG:3460", 179.8, -17, 1000),
    "the pole": ("EPSG:3031", -45, -89.7, 1000),
}
BOXES = [(-10, 0, 140, 70), (-180, -90, 180, 90), (-170.3, -50, -160, 60), (-180, -90, -175, 0), (15.2, -89.9, 180, 80)]


@pytest.mark.parametrize("grid", GRIDS)
def test_a_polygon_of_any_size_gets_the_pixels_whose_longitude_and_latitude_it_covers(grid):
    crs, *corner, pitch = GRIDS[grid]
    there = pyproj.Transformer.from_crs("EPSG:4326", crs, always_xy=True)
    x, y = there.transform(*corner) if pitch > 1 else corner
    transform = rasterio.Affine(pitch, 0, x, 0, -pitch, y)
    rasters.write("grid.tif", np.zeros((50, 50), np.uint8), crs=crs, transform=transform)
    east, north = there.transform(*(transform @ tuple(np.meshgrid(*[np.arange(50) + 0.5] * 2))), direction="INVERSE")
    for number, bounds in enumerate(BOXES):
        shape = shapely.box(*bounds)
        how = {"geometry_type": "Polygon", "crs": "EPSG:4326"}
        pyogrio.raw.write(f"{number}.geojson", shapely.to_wkb([shape]), [np.array([1])], ["class"], **how)
        seamline.rasterize(f"{number}.geojson", "grid.tif", f"{number}.tif", trust_input=True)
        is_inside = shapely.contains_xy(shape, (east + 180) % 360 - 180, north)
        assert ((rasters.read(f"{number}.tif") == 1) != is_inside).sum() <= 3, bounds


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_an_area_of_interest_and_a_minimum_area_on_the_ground(truth, ending):
    ring = box(10, 20, 80, 100).difference(box(30, 50, 40, 60)).segmentize(0.01)
    draw("county.geojson", [ring, box(0, 0, 3, 3)], ["Wake", "its island"], "EPSG:4326", field="NAME")
    is_inside = np.zeros(truth.shape, bool)
    is_inside[10:80, 20:100], is_inside[30:40, 50:60], is_inside[:3, :3] = True, False, True
    how = {"scores": "logits", "smoothing": 0.2, "legend": LEGEND}
    wanted = seamline.label("scores.tif", aoi=is_inside, min_area={None: 50, "lake": 2}, **how).labels
    assert ((wanted != 255) == is_inside).all()
    assert (seamline.label("scores.tif", aoi="county.geojson", min_area="4.5 m2,12=2", **how).labels == wanted).all()
    flags = "--legend legend.json --aoi county.geojson --min-area 0.00045ha,lake=2px --scores logits --smoothing 0.2"
    assert run("label", "scores.tif", *flags.split(), "-o", f"map.{ending}", "--json")["merged_pixels"] > 0
    scores = seamline.evaluate(f"map.{ending}", wanted, legend=LEGEND)
    assert (
        scores["accuracy"] == 1
        and sum(it["pixels"] for it in seamline.areas(f"map.{ending}")["classes"]) == is_inside.sum()
    )


def test_an_area_of_interest_without_an_inside_is_refused(truth):
    for name, shapes in {
        "empty": [],
        "no polygon": [box(1, 1, 9, 9).exterior],
        "outside": [box(500, 0, 600, 9)],
    }.items():
        with pytest.raises(seamline.BadInput, match=f"(is|lies) {name}"):
            seamline.label("scores.tif", scores="logits", aoi=draw(f"{name}.gpkg", shapes, [1] * len(shapes)))

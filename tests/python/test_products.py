"""Polygons, areas and reference points of a finished map."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import rasterio
import rasterio.features
import shapely
from scipy import ndimage

import rasters
import seamline
import stores

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def patchy(seed, blur):
    codes = ndimage.gaussian_filter(np.random.default_rng(seed).normal(size=(4, 70, 95)), (0, blur, blur)).argmax(0)
    return np.uint8([3, 7, 9, 255])[codes]


def layer(path):
    about, _, shapes, columns = pyogrio.raw.read(path)
    return shapely.from_wkb(shapes), dict(zip(about["fields"], columns, strict=True)), about["crs"]


@pytest.mark.parametrize(
    "blur, side, most", [(0, 16, None), (1.5, 7, None), (4, 32, None), (2, 4096, None), (3, 9, 30)]
)
def test_each_patch_is_one_valid_polygon_whatever_the_windows(monkeypatch, blur, side, most):
    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", side)
    if most:
        monkeypatch.setattr("seamline._outlines.VERTICES_MAX", most)
    codes = patchy(side, blur)
    shapes, fields, crs = layer(seamline.polygons(rasters.write("map.tif", codes[None], nodata=255), "out.gpkg"))
    patches = sum(ndimage.label(codes == code)[1] for code in (3, 7, 9))
    assert crs == "EPSG:32633" and shapely.is_valid(shapes).all()
    assert len(shapes) > patches if most else len(shapes) == patches
    pairs = zip(shapes, fields["value"].tolist(), strict=True)
    assert (rasterio.features.rasterize(pairs, codes.shape, 255, transform=rasters.TRANSFORM) == codes).all()
    assert fields["pixels"].sum() == (codes != 255).sum()
    assert fields["hectares"] * 10_000 == pytest.approx(shapely.area(shapes))


@pytest.mark.parametrize("ending", ["tif", "vrt", "zarr"])
def test_the_commands_name_a_maps_classes_and_keep_an_edited_file(ending):
    legend = {"classes": [{"name": name, "value": value} for name, value in [("oak", 41), ("lake", 300), ("ice", 5)]]}
    logits = np.float32([np.arange(60) < 45, np.arange(60) >= 45, np.zeros(60)])[:, None].repeat(20, 1) * 9 - 1
    seamline.label(rasters.write("scores.tif", logits), f"map.{ending}", scores="logits", smoothing=0, legend=legend)

    def run(*words):
        return subprocess.run([sys.executable, "-m", "seamline", *words], capture_output=True, text=True)

    hectare = 10_000 / rasters.TRANSFORM.a**2
    assert json.loads(run("areas", f"map.{ending}", "--json").stdout)["classes"] == [
        {"value": value, "name": name, "pixels": pixels, "hectares": pytest.approx(pixels / hectare)}
        for value, name, pixels in [(5, "ice", 0), (41, "oak", 900), (300, "lake", 300)]
    ]
    assert run("polygons", f"map.{ending}", "-o", "out.gpkg").returncode == 0
    again = run("sample", f"map.{ending}", "-o", "out.gpkg")
    assert again.returncode == 2 and "--overwrite" in again.stderr
    assert sorted(layer("out.gpkg")[1]["class"]) == ["lake", "oak"]

    Path("out.gpkg").chmod(0o600)
    assert run("sample", f"map.{ending}", "-o", "out.gpkg", "--overwrite").returncode == 0
    assert Path("out.gpkg").stat().st_mode & 0o777 == 0o600
    assert run("versions", "out.gpkg", "--restore", "1").returncode == 0
    assert sorted(layer("out.gpkg")[1]["class"]) == ["lake", "oak"]


@pytest.mark.parametrize("crs", ["EPSG:4326", "EPSG:3857", "EPSG:2263"])
def test_hectares_are_those_on_the_ground_in_any_crs(crs):
    corner, pitch = {"EPSG:4326": ((10, 70), 0.2), "EPSG:3857": ((1e6, 9e6), 5000), "EPSG:2263": ((1e6, 2e5), 3)}[crs]
    transform = rasterio.Affine(pitch, 0, corner[0], 0, -pitch, corner[1])
    codes = np.zeros((1, 80, 50), np.uint8)
    codes[0, 30:] = 1
    found = seamline.areas(rasters.write("map.tif", codes, crs=crs, transform=transform))["classes"]
    to_degrees = pyproj.Transformer.from_crs(crs, "EPSG:4326", always_xy=True)
    for it, (top, bottom) in zip(found, [(0, 30), (30, 80)], strict=True):
        outline = shapely.get_coordinates(shapely.box(0, top, 50, bottom).segmentize(0.5)).T
        area, _ = pyproj.Geod(ellps="WGS84").polygon_area_perimeter(*to_degrees.transform(*(transform @ outline)))
        assert it["hectares"] == pytest.approx(abs(area) / 10_000, rel=1e-4)


def write_points(path, x, y, classes):
    shapes = shapely.to_wkb(shapely.points(x, y))
    pyogrio.raw.write(path, shapes, [np.array(classes)], ["class"], geometry_type="Point", crs="EPSG:32633")
    return path


def test_the_estimates_are_those_of_the_worked_example_of_olofsson_and_others():
    """Remote Sensing of Environment 148 (2014), section 5: ten million pixels of 30 m, and 640 points."""
    matrix = np.array([[66, 0, 5, 4], [0, 55, 8, 12], [1, 0, 153, 11], [2, 1, 9, 313]])
    rows, transform = np.array([100, 75, 1600, 3225]), rasterio.Affine(30, 0, 470_000, 0, -30, 5_000_000)
    codes = np.repeat(np.uint8(range(4)), rows)[None, :, None].repeat(2000, 2)
    mapped, true = np.divmod(np.repeat(np.arange(16), matrix.ravel()), 4)
    x, y = transform @ (np.arange(640) + 0.5, np.cumsum(rows)[mapped] - 0.5)
    found = seamline.areas(
        rasters.write("map.tif", codes, transform=transform), reference=write_points("p.gpkg", x, y, true)
    )

    def column(name):
        return [it[name] for it in found["classes"]]

    assert column("estimated_hectares") == pytest.approx([21_158, 11_686, 285_770, 581_386], abs=1)
    assert column("margin_hectares") == pytest.approx([6158, 3756, 15_510, 16_282], abs=1)
    assert column("users_accuracy") == pytest.approx([0.88, 0.73, 0.93, 0.96], abs=0.005)
    assert column("producers_accuracy") == pytest.approx([0.75, 0.85, 0.93, 0.96], abs=0.005)
    assert (found["accuracy"], found["margin_accuracy"]) == pytest.approx((0.95, 0.02), abs=0.005)


def test_a_sample_gives_intervals_that_cover_the_true_areas(monkeypatch):
    monkeypatch.setattr("seamline._maps.WINDOW_SIDE", 40)
    codes = patchy(1, 3)
    truth = np.where(codes == 255, 255, np.where(patchy(2, 2) == 3, 7, codes))
    rasters.write("map.tif", codes[None], nodata=255)
    covered = []
    for seed in range(20):
        points, fields, _ = layer(seamline.sample("map.tif", "p.gpkg", points=200, seed=seed, overwrite=True))
        x, y = shapely.get_coordinates(points).T
        assert len(set(zip(x, y, strict=True))) == 200 and not any(fields["class"])
        if not seed:
            with pytest.raises(seamline.BadInput, match="has no class; fill it in"):
                seamline.areas("map.tif", reference="p.gpkg")
        columns, rows = np.int64(~rasters.TRANSFORM @ (x, y))
        found = seamline.areas("map.tif", reference=write_points(f"{seed}.gpkg", x, y, truth[rows, columns]))
        covered += [
            abs(it["estimated_pixels"] - (truth == it["value"]).sum()) <= it["margin_pixels"] for it in found["classes"]
        ]
    assert np.mean(covered) > 0.85

    is_kept = codes[rows, columns] != 9
    with pytest.raises(seamline.BadInput, match="0 points where the map says 9"):
        seamline.areas(
            "map.tif", reference=write_points("few.gpkg", x[is_kept], y[is_kept], truth[rows, columns][is_kept])
        )


@pytest.mark.parametrize("crs, corner, pitch", [("EPSG:4326", (-125, 50), 0.1), ("EPSG:3857", (0, 1.1e7), 2e4)])
def test_the_hectares_of_large_polygons_are_those_of_their_pixels(crs, corner, pitch):
    codes = patchy(3, 12).repeat(3, 0).repeat(3, 1)
    rasters.write("map.tif", codes, crs=crs, transform=rasterio.Affine(pitch, 0, corner[0], 0, -pitch, corner[1]))
    _, fields, _ = layer(seamline.polygons("map.tif", "map.gpkg"))
    for it in seamline.areas("map.tif")["classes"]:
        assert fields["hectares"][fields["value"] == it["value"]].sum() == pytest.approx(it["hectares"], rel=3e-4)


@pytest.mark.parametrize("kind, other, nodata", [(np.uint16, 311, 0), (np.uint8, 0, None), (np.uint8, 1, 0)])
def test_255_is_a_class_of_a_map_that_does_not_say_otherwise(kind, other, nodata):
    found = seamline.areas(rasters.write("map.tif", kind([[255, 255, other]]), nodata=nodata))["classes"]
    assert {it["value"]: it["pixels"] for it in found} == {255: 2, other: 1}


@pytest.mark.parametrize("ending", ["tif", "vrt"])
def test_a_map_has_its_names_at_a_url_and_in_any_folder(tmp_path, ending):
    legend = {"classes": [{"name": "<a> &amp; 'b'", "value": 255}, {"name": "forêt", "value": 300}]}
    (tmp_path / "run.zarr.d").mkdir()
    name, logits = f"run.zarr.d/map.{ending}", rasters.write("logits.tif", rasters.speckled(1, 50, 90, 2)[1])
    seamline.label(logits, tmp_path / name, scores="logits", legend=legend)
    found = seamline.areas(tmp_path / name)
    assert [it["name"] for it in found["classes"]] == [it["name"] for it in legend["classes"]]
    assert sum(it["pixels"] for it in found["classes"]) == 50 * 90
    with stores.plain_web(tmp_path) as port:
        assert seamline.areas(f"http://127.0.0.1:{port}/{name}") == found


@pytest.mark.parametrize("head", ["\ufeffLON;Lat; Class", "x,y,class"])
def test_reference_points_may_be_a_table_as_people_type_it(head):
    rasters.write("map.tif", np.uint8([[0, 0, 1, 1]]))
    places = rasters.TRANSFORM @ (np.arange(4) + 0.5, np.full(4, 0.5))
    places = pyproj.Transformer.from_crs(32633, 4326, always_xy=True).transform(*places) if ";" in head else places
    rows, comma = zip(*places, ["fore\u0302t", "LAKE ", "1.0", "lake"], strict=True), ";" if ";" in head else ","
    with open("points.csv", "w") as file:
        file.write("\r\n".join([head, *(comma.join(map(str, row)) for row in rows), comma * 2]))
    found = seamline.areas("map.tif", reference="points.csv", legend={"classes": [{"name": "forêt"}, {"name": "lake"}]})
    assert [it["estimated_pixels"] for it in found["classes"]] == [1, 3]


@pytest.mark.parametrize("group", ["trees", "40"])
def test_a_reference_point_must_name_a_class_and_not_a_group(group):
    rasters.write("map.tif", np.uint8([[0, 0, 1, 1]]))
    classes = [{"name": name, "group": "trees"} for name in ("oak", "pine", "yew")]
    legend = {"classes": classes, "groups": [{"name": "trees", "value": 40}]}
    places = rasters.TRANSFORM @ (np.arange(4) + 0.5, np.full(4, 0.5))
    sound = write_points("sound.gpkg", *places, ["oak", "yew", "pine", "pine"])
    assert seamline.areas("map.tif", reference=sound, legend=legend)["accuracy"] == pytest.approx(0.75)
    vague = write_points("vague.gpkg", *places, ["oak", group, "pine", "pine"])
    with pytest.raises(seamline.BadInput, match=f"'{group}', which is a group"):
        seamline.areas("map.tif", reference=vague, legend=legend)

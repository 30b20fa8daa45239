"""Annotations and pins that are drawn as polygons."""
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

LEGEND = {
    "classes": [{"name": "oak", "group": "trees", "value": 41}, {"name": "pine", "group": "trees", "value": 42}, {"name": "lake", "value": 11}],
    "groups": [{"name": "trees", "value": 400}],
}


def box(top, left, bottom, right):
    return shapely.box(*(rasters.TRANSFORM @ (left, bottom)), *(rasters.TRANSFORM @ (right, top)))


def write(path, shapes, classes, crs="EPSG:32633"):
    pyogrio.raw.write(path, shapely.to_wkb(shapes), [np.array(classes)], ["class"], geometry_type="Unknown", crs=crs)
    return path


@pytest.fixture
def image(tmp_path):
    return rasters.write(tmp_path / "image.tif", rasters.speckled(1, 90, 4200, classes=3)[1])


@pytest.mark.parametrize("ending", ["geojson", "gpkg"])
def test_pixels_get_the_code_of_the_last_polygon_over_them(image, tmp_path, ending):
    ring = box(10, 4000, 80, 4300).difference(box(30, 4050, 40, 4150))
    drawn = write(tmp_path / f"drawn.{ending}", [ring, box(0, 0, 20, 20), box(5, 5, 15, 30)], ["oak", "trees", "lake"])
    expected = np.full((90, 4200), 255)
    expected[10:80, 4000:] = 41
    expected[30:40, 4050:4150] = 255
    expected[:20, :20] = 400
    expected[5:15, 5:30] = 11
    assert (rasters.read(seamline.rasterize(drawn, image, tmp_path / "out.tif", legend=LEGEND)) == expected).all()


def test_pins_may_be_polygons(image, tmp_path):
    pins = write(tmp_path / "pins.geojson", [box(10, 10, 60, 200)], [2])
    read = dict(scores="logits", smoothing=1)
    assert (seamline.label(image, pins=pins, **read).labels[10:60, 10:200] == 2).all()
    assert (seamline.label(image, **read).labels[10:60, 10:200] != 2).any()


@pytest.mark.parametrize(
    "second, name, crs, words",
    [
        (box(5, 5, 9, 9), "elm", "EPSG:32633", "feature 1 has the unknown class 'elm'; give it"),
        (box(5, 5, 9, 9), "", "EPSG:32633", "feature 1 has no class"),
        (box(5, 5, 9, 9), "oak", "EPSG:32634", "every feature lies outside"),
    ],
)
def test_bad_input_names_the_file_the_feature_and_the_fix(image, tmp_path, second, name, crs, words):
    drawn = write(tmp_path / "drawn.geojson", [box(0, 0, 4, 4), second], ["lake", name], crs)
    (tmp_path / "legend.json").write_text(json.dumps(LEGEND))
    command = ["rasterize", drawn, "--like", image, "-o", tmp_path / "out.tif", "--legend", tmp_path / "legend.json"]
    ended = subprocess.run([sys.executable, "-m", "seamline", *command], capture_output=True, text=True)
    assert ended.returncode == 2 and "drawn.geojson" in ended.stderr and words in ended.stderr, ended.stderr
    assert not (tmp_path / "out.tif").exists()


def test_a_name_that_two_classes_share_is_refused_and_their_codes_are_not(image, tmp_path):
    """N21."""
    legend = {"classes": [{"name": "other", "value": 7}, {"name": "other", "value": 9}]}
    shapes = [box(0, 0, 9, 9), box(10, 10, 19, 19)]
    burnt = seamline.rasterize(write(tmp_path / "codes.geojson", shapes, [7, 9]), image, tmp_path / "out.tif", legend=legend)
    assert set(np.unique(rasters.read(burnt))) == {7, 9, 255}
    with pytest.raises(seamline.BadInput, match="has twice"):
        seamline.rasterize(write(tmp_path / "names.geojson", shapes, ["other"] * 2), image, tmp_path / "out.tif", legend=legend)


@pytest.mark.parametrize("ending", ["gpkg", "geojson"])
def test_a_map_records_the_name_and_the_digest_of_its_polygons(image, tmp_path, ending):
    maps = []
    for number, code in enumerate([2, 2, 1]):
        pins = write(tmp_path / f"pins.{ending}", [box(10, 10, 60, 200)], [code])
        seamline.label(image, tmp_path / f"{number}.tif", scores="logits", pins=pins, window=(0, 0, 90, 256))
        with rasterio.open(tmp_path / f"{number}.tif") as file:
            assert file.tags()["SEAMLINE_PINS"] == str(pins)
            maps.append((file.tags()["SEAMLINE_PINS_DIGEST"], (tmp_path / f"{number}.tif").read_bytes()))
    assert maps[0] == maps[1] and maps[0][0] != maps[2][0]


def test_a_polygon_that_covers_no_centre_gets_the_pixels_that_it_touches(image, tmp_path):
    """Not so one that covers a few, nor one that merely grazes the image."""
    shapes = [box(10.6, 4000.2, 11.4, 4149.8), box(20.1, 20.1, 20.3, 20.3), box(30.3, 5.2, 31.2, 8.8), box(89.8, 0, 120, 50)]
    expected = np.full((90, 4200), 255)
    expected[10:12, 4000:4150], expected[20, 20], expected[30, 5:9] = 0, 1, 2
    drawn = write(tmp_path / "drawn.gpkg", shapes, [0, 1, 2, 3])
    assert (rasters.read(seamline.rasterize(drawn, image, tmp_path / "out.tif")) == expected).all()


@pytest.mark.parametrize("hidden", [
    box(20, 20, 30, 30), box(20, 20, 21, 21).centroid, box(20.6, 20, 21.4, 30), box(20, 20, 30, 30) | box(20, 200, 30, 210),
    shapely.GeometryCollection([box(20, 20, 30, 30) | box(20, 200, 30, 210)]),
], ids=["polygon", "point", "sliver", "a part of one", "a part of a part"])
def test_a_feature_is_not_hidden_by_a_later_one_unasked(image, tmp_path, hidden):
    drawn, out = write(tmp_path / "drawn.geojson", [hidden, box(0, 0, 80, 80)], [0, 1]), tmp_path / "out.tif"
    with pytest.raises(seamline.BadInput, match="feature 0 .* hide"):
        seamline.label(image, scores="logits", pins=drawn)
    command = [sys.executable, "-m", "seamline", "rasterize", drawn, "--like", image, "-o", out]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == 2 and "--smallest-on-top" in ended.stderr and not out.exists()
    assert rasters.read(seamline.rasterize(drawn, image, out, smallest_on_top=True))[20, 20] == 0
    assert rasters.read(seamline.rasterize(drawn, image, out, trust_input=True))[20, 20] == 1


def test_a_feature_may_lie_under_its_own_class_or_show_only_in_another_window(image, tmp_path):
    shapes = [box(20, 20, 30, 30), box(5, 4000, 9, 4100), box(0, 0, 80, 4098)]
    burnt = rasters.read(seamline.rasterize(write(tmp_path / "drawn.gpkg", shapes, [1, 0, 1]), image, tmp_path / "out.tif"))
    assert (burnt == 0).sum() == 8

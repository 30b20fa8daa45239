"""GDAL passes over what it cannot read of a GeoJSON file. We read all of it, or refuse it."""

import json

import numpy as np
import pytest
import rasterio

import seamline

PLACE = rasterio.Affine(0.001, 0, 10, 0, -0.001, 50)


def ring(low, high):
    return [PLACE @ corner for corner in [(low, low), (high, low), (high, high), (low, high), (low, low)]]


def feature(coordinates, kind="Feature"):
    properties = {"class": 1, "geometry": {"coordinates": [0, 0]}}
    return {"type": kind, "properties": properties, "geometry": {"type": "MultiPolygon", "coordinates": coordinates}}


def pixels(folder, *features, after=""):
    with rasterio.open(folder / "grid.tif", "w", "GTiff", 64, 64, 1, "EPSG:4326", PLACE, "uint8") as grid:
        grid.write(np.zeros((1, 64, 64), np.uint8))
    collection = {"type": "FeatureCollection", "features": [feature([[ring(30, 40)]]), *features]}
    (folder / "drawn.geojson").write_text(json.dumps(collection) + after)
    with rasterio.open(seamline.rasterize(folder / "drawn.geojson", folder / "grid.tif", folder / "out.tif")) as out:
        return (out.read() == 1).sum()


def test_parts_and_holes_are_read(tmp_path):
    assert pixels(tmp_path, feature([[ring(0, 10), ring(2, 4)], [ring(10, 20)]]), after="\r\n") == 296


@pytest.mark.parametrize(
    "malformed",
    [
        feature([[ring(0, 10)]], kind="feature"),
        feature([[ring(0, 10)]])["geometry"],
        [feature([[ring(0, 10)]])],
        {"type": "FeatureCollection", "features": [feature([[ring(0, 10)]])]},
        feature([[ring(0, 10)], ring(10, 20)]),
        feature([[ring(0, 10), [("10.002", 49.998), *ring(2, 4)]]]),
    ],
    ids=["lower case", "bare geometry", "a list", "a collection", "a missing bracket", "a quoted number"],
)
def test_nothing_is_left_out_in_silence(tmp_path, malformed):
    with pytest.raises(seamline.BadInput, match="drawn.geojson"):
        pixels(tmp_path, malformed)

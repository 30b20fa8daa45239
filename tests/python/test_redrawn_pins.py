"""A vector file that has changed a little is drawn again only where it has."""

import json
import random

import numpy as np
import pytest
import shapely

import rasters
import seamline
from seamline import _polygons
from seamline._drawn import Drawing, Outline

pytestmark = pytest.mark.filterwarnings("ignore")
SIDE = 3000


def any_feature():
    x, y, radius = 5e5 + random.uniform(0, SIDE), 4e6 - random.uniform(0, SIDE), random.choice([0.3, 4, 30, 90])
    line = shapely.LineString([(x, y), (x + 3 * radius, y + radius)])
    return random.choice([shapely.Point(x, y).buffer(radius), line]), random.randrange(3)


def outcome(draw):
    try:
        return rasters.read(draw())
    except seamline.BadInput as refusal:
        return str(refusal)


def test_a_layer_that_is_edited_gives_the_raster_or_the_refusal_of_a_fresh_one(tmp_path, monkeypatch):
    transform = rasters.rasterio.Affine(1, 0, 5e5, 0, -1, 4e6)
    like = rasters.write(
        tmp_path / "like.tif", np.zeros((SIDE, SIDE), np.uint8), transform=transform, crs="EPSG:32633", compress="zstd"
    )
    layer, canvases, make = tmp_path / "pins.geojson", [], _polygons.Canvas
    monkeypatch.setattr(_polygons, "Canvas", lambda shapes, *rest: canvases.append(len(shapes)) or make(shapes, *rest))

    def draw(features):
        items = [
            {"type": "Feature", "geometry": shape.__geo_interface__, "properties": {"class": code}}
            for shape, code in features
        ]
        crs = {"type": "name", "properties": {"name": "EPSG:32633"}}
        layer.write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": items}))
        fresh = outcome(lambda: seamline.rasterize(layer, like, tmp_path / "fresh.tif"))
        canvases.clear()
        np.testing.assert_equal(outcome(lambda: Drawing().raster(layer, Outline([str(like)], {}))), fresh)
        return not isinstance(fresh, str)

    # The first of these is hidden in one block, and shows in the next.
    features = [(shapely.box(5e5 + 500, 4e6 - 20, 5e5 + 530, 4e6 - 10), 0)]
    features += sorted((any_feature() for _ in range(80)), key=lambda it: -it[0].area)
    assert draw(features)
    assert draw(features := [*features, (shapely.box(5e5 + 490, 4e6 - 30, 5e5 + 515, 4e6 - 5), 1)])
    assert not draw([*features, (shapely.box(5e5 + 514, 4e6 - 30, 5e5 + 540, 4e6 - 5), 2)])
    for _ in range(8):
        edited, (shape, code) = features.copy(), features[number := random.randrange(len(features))]
        del edited[number]
        edited += random.choice([[], [any_feature()], [(shape, (code + 1) % 3)], [(shape, code), (shape.envelope, 2)]])
        if draw(edited):
            features = edited
        assert sum(canvases) < len(features) / 2

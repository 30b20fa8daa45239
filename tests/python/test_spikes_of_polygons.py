"""A spike that an overlay has left is no track."""

import json
from pathlib import Path

import numpy as np
import pytest
import shapely

import rasters
import seamline

pytestmark = pytest.mark.usefixtures("in_a_new_folder")


def feature(shape, code):
    placed = shapely.transform(shape, lambda points: np.column_stack(rasters.TRANSFORM @ tuple(points.T)))
    return {"type": "Feature", "properties": {"class": code}, "geometry": placed.__geo_interface__}


@pytest.mark.parametrize("has_a_spike", [False, True])
def test_a_field_keeps_the_pixels_that_it_covers(has_a_spike):
    spike = [(40, 20.2), (150, 27.2), (40, 20.2001)] * has_a_spike
    parcel = shapely.Polygon([(10, 10), (40, 10), *spike, (40, 40), (10, 40)])
    features = [feature(shapely.box(40, 5, 190, 60) - parcel, 2), feature(parcel, 1)]
    crs = {"type": "name", "properties": {"name": str(rasters.UTM)}}
    Path("a.geojson").write_text(json.dumps({"type": "FeatureCollection", "crs": crs, "features": features}))
    like = rasters.write("like.tif", np.zeros((200, 200), np.uint8))
    assert (rasters.read(seamline.rasterize("a.geojson", like, "a.tif"))[5:60, 40:190] != 2).sum() <= 1

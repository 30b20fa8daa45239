"""`predict` reads an image as a guide is read, however its place is spelt."""

import numpy as np
import pytest

import rasters
import seamline
from test_predict_updates import values

pytestmark = pytest.mark.usefixtures("in_a_new_folder")

COLOURS = np.random.default_rng(0).integers(20, 250, (4, 64, 96), np.uint8)
RGBA = {"photometric": "rgb", "alpha": "yes"}


def predict(image, output, **how):
    seamline.predict(lambda window: window[:3] / 40, image, output, 32, 0, version=1, threads=1, **how)
    return values(output)


@pytest.mark.parametrize("grid", [{}, {"crs": "EPSG:3035", "resolution": 2}], ids=["its own", "another"])
def test_a_clear_collar_has_no_data(grid):
    is_opaque = np.broadcast_to(np.arange(96) >= 40, (64, 96))
    clear = rasters.write("clear.tif", np.concatenate([COLOURS[:3], [np.uint8(255 * is_opaque)]]), **RGBA)
    masked = rasters.write("masked.tif", COLOURS[:3], mask=is_opaque)
    assert np.array_equal(predict(clear, "clear.zarr", **grid), predict(masked, "masked.zarr", **grid))


def test_dark_water_in_a_fourth_band_shows_no_older_flight():
    newer = COLOURS.copy()
    newer[3, 10:40, 10:40] = 0
    for name, flight in ("flight1.tif", COLOURS[::-1]), ("flight2.tif", newer):
        rasters.write(name, flight, **RGBA)
    assert np.array_equal(predict("flight*.tif", "both.zarr"), predict("flight2.tif", "newer.zarr"))


@pytest.mark.parametrize("grid", [{}, {"crs": "EPSG:3035", "resolution": 2}], ids=["its own", "another"])
def test_an_image_without_alpha_keeps_the_version_that_earlier_stores_have(grid):
    reader = seamline._placement.Placement.of(grid).reader(rasters.write("image.tif", COLOURS[:3]))
    assert reader.as_image() is None


def test_an_update_takes_the_same_place_in_another_spelling():
    predict(rasters.write("first.tif", COLOURS[:3]), "p.zarr")
    mosaic = rasters.build_vrt("mosaic.vrt", ["first.tif", rasters.write("new.tif", COLOURS[1:, :20, :20])])
    assert np.array_equal(predict(mosaic, "p.zarr", update=True), predict(mosaic, "fresh.zarr"))

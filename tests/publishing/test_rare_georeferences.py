"""GDAL finds the input's georeference in a map."""

import pytest
import rasterio

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")

UNROTATED = pytest.mark.known_bug("W31", fails_with="assert Affine(1.0, 0")
FLAT = pytest.mark.known_bug("W31", fails_with="assert CRS.from_wkt(")


def profile_of_the_map(folder, name, **place):
    scores = rasters.write(folder / "scores.tif", rasters.speckled(1, 20, 20)[1], **place)
    jobs.succeed("label", scores, *rasters.LOGITS, "-o", folder / name)
    with rasterio.open(folder / name) as raster:
        return raster.profile


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", pytest.param("map.zarr", marks=UNROTATED)])
def test_a_rotated_map_lies_where_its_input_does(tmp_path, name):
    transform = rasters.TRANSFORM * rasters.Affine.rotation(30)
    assert profile_of_the_map(tmp_path, name, transform=transform)["transform"] == transform


@pytest.mark.parametrize("name", ["map.tif", pytest.param("map.vrt", marks=FLAT), pytest.param("map.zarr", marks=FLAT)])
def test_a_map_keeps_a_vertical_crs(tmp_path, name):
    crs = rasterio.CRS.from_user_input("EPSG:32633+5773")
    assert profile_of_the_map(tmp_path, name, crs=crs)["crs"] == crs

"""GDAL finds the input's georeference in a map."""

import numpy as np
import pyproj
import pytest
import rasterio
import rioxarray
import xarray

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")

UNROTATED = pytest.mark.known_bug("W31", fails_with="assert Affine(1.0, 0")


def profile_of_the_map(folder, name, **place):
    scores = rasters.write(folder / "scores.tif", rasters.speckled(1, 20, 20)[1], **place)
    jobs.succeed("label", scores, *rasters.LOGITS, "-o", folder / name)
    with rasterio.open(folder / name) as raster:
        return raster.profile


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", pytest.param("map.zarr", marks=UNROTATED)])
def test_a_rotated_map_lies_where_its_input_does(tmp_path, name):
    transform = rasters.TRANSFORM * rasters.Affine.rotation(30)
    assert profile_of_the_map(tmp_path, name, transform=transform)["transform"] == transform


@pytest.mark.parametrize("name", ["map.tif", "map.vrt", "map.zarr"])
def test_a_map_keeps_a_vertical_crs(tmp_path, name):
    crs = rasterio.CRS.from_user_input("EPSG:32633+5773")
    assert profile_of_the_map(tmp_path, name, crs=crs)["crs"] == crs
    scores, beliefs = tmp_path / "scores.tif", tmp_path / name.replace("map", "beliefs")
    jobs.succeed("marginals", scores, *rasters.LOGITS, "-o", beliefs)
    for again in tmp_path / "again.tif", tmp_path / "again.zarr":
        jobs.succeed("label", beliefs, "--scores", "probabilities", "--guide", scores, "-o", again)
        with rasterio.open(again) as raster:
            assert raster.crs == crs


@pytest.mark.parametrize(
    "crs", ["EPSG:32617", "EPSG:4326", "EPSG:27700", "EPSG:3035", "EPSG:2264", "+proj=laea +lat_0=40 +datum=WGS84"]
)
def test_a_zarr_has_its_crs_as_wkt_where_cf_looks(disk, tmp_path, crs):
    scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 12, 20)[1], crs=crs)
    jobs.succeed("marginals", scores, *rasters.LOGITS, "-o", disk.url("beliefs.zarr"))
    jobs.succeed("label", disk.url("beliefs.zarr"), "--scores", "probabilities", "-o", disk.url("map.zarr"))
    first, second = (xarray.open_zarr(disk.url(name)).spatial_ref.attrs for name in ("beliefs.zarr", "map.zarr"))
    found, wanted = pyproj.CRS.from_wkt(first["crs_wkt"]), pyproj.CRS(crs)
    assert found.to_json_dict().get("id") == wanted.to_json_dict().get("id") and first == second
    opened = rioxarray.raster_dataset.RasterDataset(xarray.open_zarr(disk.url("map.zarr")))
    assert opened.crs.to_epsg() == wanted.to_epsg()
    places = [
        pyproj.Transformer.from_crs(it, it.geodetic_crs, always_xy=True).transform(50, 60) for it in (found, wanted)
    ]
    assert np.allclose(*places, rtol=0, atol=1e-9)

"""Resampling loses no ground, brings no class that its sources rule out, and tells CRSs apart."""

import numpy as np
import pyproj
import pytest
import rasterio
from rasterio.transform import Affine, from_origin

import rasters
from rasters import refusal, run, write
from seamline import _native

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

JOB = "--threads", 2, "--overwrite", "-o", "map.tif"
HALF_THE_EQUATOR = 20037508.342789244
COARSE = from_origin(500_000, 4_000_000, 8, 8)


def bounds_in_degrees(name):
    grid = _native.Reader(name, False, (None, "EPSG:4326", 0.25))
    (_, height, width), place = grid.shape, Affine.from_gdal(*grid.georeference[1])
    return *(place @ (0, height)), *(place @ (width, 0))


def labels(name, kind, resolution, *words):
    run("label", name, "--scores", kind, "--crs", rasters.UTM, "--resolution", resolution, *words, *JOB)
    return rasters.read("map.tif")


def test_the_grid_of_a_crs_holds_a_raster_that_goes_round_the_earth():
    size = HALF_THE_EQUATOR / 360
    write(
        "a.tif", np.ones((40, 720), np.uint8), crs="EPSG:3857", transform=from_origin(-HALF_THE_EQUATOR, 0, size, size)
    )
    assert bounds_in_degrees("a.tif")[::2] == (-180, 180)


@pytest.mark.parametrize("code, side, pole", [(3413, 3, 90), (3031, 1, -90)])
def test_the_grid_of_a_crs_holds_a_raster_around_a_pole(code, side, pole):
    write("a.tif", np.ones((50, 50), np.uint8), crs=f"EPSG:{code}", transform=from_origin(-37e4, 59e4, 2e4, 2e4))
    bounds = bounds_in_degrees("a.tif")
    assert bounds[::2] == (-180, 180) and bounds[side] == pole


@pytest.mark.parametrize(
    "wests, expected",
    [
        (range(-20, 180, 10), (-20, 180)),
        (range(-180, 180, 10), (-180, 180)),
        (range(0, 360, 10), (0, 360)),
        ([-180, 160, -170], (160, 200)),
        ([170, -180, 160], (160, 190)),
        ([-100, 0, 90], (-100, 100)),
    ],
)
def test_the_grid_of_a_crs_is_the_smallest_that_holds_the_files(wests, expected):
    for number, west in enumerate(wests):
        write(
            f"{number:02}.tif", np.ones((4, 20), np.uint8), crs="EPSG:4326", transform=from_origin(west, 50, 0.5, 0.5)
        )
    assert bounds_in_degrees("*.tif")[::2] == expected


@pytest.mark.parametrize("loser, winner", [(-65504, 1), (-9999, 1), (-3, 10_000)])
def test_a_logit_that_rules_a_class_out_stays_in_its_own_pixel(loser, winner):
    values = np.full((3, 40, 40), -3, np.float32)
    values[0, :, :20], values[1, :, :20], values[0, :, 20:], values[1, :, 20:] = winner, loser, loser, 1
    found = labels(write("a.tif", values, transform=COARSE), "logits", 1)
    assert (found[:, :160] == 0).all() and (found[:, 160:] == 1).all()


@pytest.mark.parametrize("kind", ["uint8", "uint16", "bool"])
def test_small_whole_probabilities_keep_their_proportions(kind):
    classes = np.random.default_rng(0).integers(1, 7, (40, 40)).repeat(3, 0).repeat(3, 1)
    values = classes == np.arange(7)[:, None, None]
    rasters.as_xarray(values.astype(kind)).to_zarr("whole.zarr")
    rasters.as_xarray(np.float32(values)).to_zarr("floats.zarr")
    found, expected = (labels(name, "probabilities", 1.5, "--smoothing", 0) for name in ("whole.zarr", "floats.zarr"))
    assert 0 not in found and (found == expected).mean() > 0.98


@pytest.mark.parametrize("ratio, rows", [(60, 3), (300, 3), (100, 1), (600, 2)])
def test_all_the_finer_pixels_with_data_are_averaged(ratio, rows):
    rng = np.random.default_rng(ratio)
    values = np.float32(rng.normal(size=(2, 10 * rows, 30))).repeat(ratio // 10, 1).repeat(ratio // 10, 2)
    values[:, : ratio // 5, : ratio // 3] = np.nan
    write("a.tif", values, transform=from_origin(499_800, 4_000_200, 1, 1))
    reader = _native.Reader("a.tif", False, (None, str(rasters.UTM), ratio))
    found = np.frombuffer(reader.read(0, 0, rows, 3)[0], np.float32).reshape(rows, 3, 2).transpose(2, 0, 1)

    def weights(count):
        return np.maximum(0, 1 - abs((np.arange(count * ratio) + 0.5) / ratio - 0.5 - np.arange(count)[:, None]))

    sums, totals = (weights(rows) @ terms @ weights(3).T for terms in (np.nan_to_num(values), np.isfinite(values)))
    assert abs(found - sums / totals).max() < 0.01


MOLLWEIDE = "+proj=moll +lon_0=5 +datum=WGS84"
PLACE = from_origin(1e6, 5e6, 100, 100)


@pytest.mark.parametrize(
    "other", ["+proj=moll +lon_0=15 +datum=WGS84", "+proj=eck4 +lon_0=5 +datum=WGS84", MOLLWEIDE + " +x_0=9000"]
)
def test_two_crss_that_geotiff_holds_only_as_text_are_told_apart(other):
    logits = rasters.speckled(0, 40, 40)[1]
    job = "label", write("a.tif", logits, crs=MOLLWEIDE, transform=PLACE), "--scores", "logits", *JOB
    write("other.tif", logits[0], crs=other, transform=PLACE)
    assert "CRS" in refusal(*job, "--guide", "other.tif") and "CRS" in refusal(*job, "--like", "other.tif")
    renamed = rasterio.CRS.from_string(MOLLWEIDE).to_wkt().replace("unknown", "A world", 1)
    run(*job, "--guide", write("same.tif", logits[0], crs=renamed, transform=PLACE))


def test_such_a_crs_is_compared_with_that_of_a_zarr():
    logits = rasters.speckled(0, 40, 40)[1]
    rasters.as_xarray(logits).rio.write_crs(pyproj.CRS(MOLLWEIDE).to_wkt()).to_zarr("a.zarr")
    job = "label", "a.zarr", "--scores", "logits", *JOB, "--guide"
    run(*job, write("same.tif", logits[0], crs=MOLLWEIDE))
    assert "CRS" in refusal(*job, write("other.tif", logits[0], crs=MOLLWEIDE.replace("=5", "=15")))

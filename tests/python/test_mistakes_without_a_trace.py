"""Inputs that are misread, most of them because nothing is left in them of how they were made."""

import contextlib
import json
from pathlib import Path

import numpy as np
import pytest
import rasterio
import rioxarray
import xarray

import rasters
import seamline

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]

LOGITS = np.float32(np.random.default_rng(0).normal(0, 3, (3, 60, 60)))
HOW = {"scores": "logits", "threads": 1}
unless_refused = contextlib.suppress(seamline.BadInput)


@pytest.mark.known_bug("Z13")
def test_the_complement_of_a_band_does_not_take_its_name():
    with rasterio.open(rasters.write("a.tif", np.full((1, 20, 30), 0.1, np.float32)), "r+") as file:
        file.descriptions = ["water"]
    with xarray.set_options(keep_attrs=True), unless_refused:
        seamline.label(1 - rioxarray.open_rasterio("a.tif"), "map.tif", scores="probabilities", threads=1)
        assert not any(it["pixels"] for it in seamline.areas("map.tif")["classes"] if it["name"] == "water")


@pytest.mark.known_bug("N55")
def test_a_computed_dataset_keeps_the_order_in_which_it_was_stored():
    written = xarray.Dataset({name: (("y", "x"), band) for name, band in zip("cab", LOGITS, strict=True)})
    written.to_zarr("a.zarr", zarr_format=2)
    with unless_refused:
        computed = xarray.open_zarr("a.zarr").compute().drop_encoding()
        assert (seamline.label(computed, **HOW).labels == seamline.label(written, **HOW).labels).all()


@pytest.mark.known_bug("Q4")
def test_a_copied_slice_without_coordinates_lies_in_its_own_place():
    whole = xarray.DataArray(LOGITS, dims=["band", "y", "x"]).rio.write_transform(rasters.TRANSFORM)
    with unless_refused:
        assert seamline.label(whole[:, 16:].copy(), **HOW).geotransform != rasters.TRANSFORM.to_gdal()


@pytest.mark.known_bug("Q5")
def test_a_stack_keeps_the_scale_of_its_variables():
    bands = {f"Band{at}": (("y", "x"), np.int16(4 * it), {"scale_factor": 0.25}) for at, it in enumerate(LOGITS, 1)}
    wanted = seamline.label(xarray.Dataset(bands), **HOW).labels
    with unless_refused:
        assert (seamline.label(xarray.Dataset(bands).to_dataarray("band"), **HOW).labels == wanted).all()


@pytest.mark.known_bug("V12")
def test_a_feature_of_several_degrees_is_not_taken_for_pixels():
    sicily = {"type": "Polygon", "coordinates": [[[12.4, 38.0], [15.6, 38.3], [15.1, 36.6], [12.4, 38.0]]]}
    Path("a.geojson").write_text(json.dumps({"type": "Feature", "properties": {"class": 1}, "geometry": sicily}))
    with pytest.raises(seamline.BadInput):
        seamline.label(LOGITS, pins="a.geojson", **HOW)


def test_a_bound_holds_for_doubles_that_float32_cannot_tell_apart():
    doubles = np.full((2, 10, 10), 1e9) + np.arange(2)[:, None, None]
    with unless_refused:
        assert seamline.label(rasters.write("a.tif", doubles), **HOW).bound >= doubles[1].sum()


@pytest.mark.known_bug("Q5")
def test_a_files_mask_outlasts_a_change_of_type():
    with rasterio.open(rasters.write("a.tif", np.int16(LOGITS)), "r+") as file:
        file.write_mask(np.tile(np.arange(60) >= 10, (60, 1)))
    with unless_refused:
        assert (seamline.label(rioxarray.open_rasterio("a.tif").astype("f4"), **HOW).labels == 255).sum() == 600

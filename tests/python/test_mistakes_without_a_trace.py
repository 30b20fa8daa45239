"""Inputs that keep little of how they were made. Those that are still misread keep nothing of it."""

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


def test_the_complement_of_a_band_does_not_take_its_name():
    with rasterio.open(rasters.write("a.tif", np.full((1, 20, 30), 0.1, np.float32)), "r+") as file:
        file.descriptions = ["water"]
    with xarray.set_options(keep_attrs=True), unless_refused:
        seamline.label(1 - rioxarray.open_rasterio("a.tif"), "map.tif", scores="probabilities", threads=1)
        assert not any(it["pixels"] for it in seamline.areas("map.tif")["classes"] if it["name"] == "water")


@pytest.mark.known_bug("N55", fails_with="AssertionError: assert <xarray.DataArray 'labels'")
def test_a_computed_dataset_keeps_the_order_in_which_it_was_stored():
    written = xarray.Dataset({name: (("y", "x"), band) for name, band in zip("cab", LOGITS, strict=True)})
    written.to_zarr("a.zarr", zarr_format=2)
    with unless_refused:
        computed = xarray.open_zarr("a.zarr").compute().drop_encoding()
        assert (seamline.label(computed, **HOW).labels == seamline.label(written, **HOW).labels).all()


def test_a_copied_slice_without_coordinates_lies_in_its_own_place():
    whole = xarray.DataArray(LOGITS, dims=["band", "y", "x"]).rio.write_transform(rasters.TRANSFORM)
    with unless_refused:
        assert seamline.label(whole[:, 16:].copy(), **HOW).geotransform != rasters.TRANSFORM.to_gdal()


def test_a_stack_keeps_the_scale_of_its_variables():
    bands = {f"Band{at}": (("y", "x"), np.int16(4 * it), {"scale_factor": 0.25}) for at, it in enumerate(LOGITS, 1)}
    wanted = seamline.label(xarray.Dataset(bands), **HOW).labels
    with unless_refused:
        assert (seamline.label(xarray.Dataset(bands).to_dataarray("band"), **HOW).labels == wanted).all()


def test_a_feature_of_several_degrees_is_not_taken_for_pixels():
    sicily = {"type": "Polygon", "coordinates": [[[12.4, 38.0], [15.6, 38.3], [15.1, 36.6], [12.4, 38.0]]]}
    Path("a.geojson").write_text(json.dumps({"type": "Feature", "properties": {"class": 1}, "geometry": sicily}))
    with pytest.raises(seamline.BadInput):
        seamline.label(LOGITS, pins="a.geojson", **HOW)


def test_a_bound_holds_for_doubles_that_float32_cannot_tell_apart():
    doubles = np.full((2, 10, 10), 1e9) + np.arange(2)[:, None, None]
    with unless_refused:
        assert seamline.label(rasters.write("a.tif", doubles), **HOW).bound >= doubles[1].sum()


@pytest.mark.known_bug("Q5", fails_with="AssertionError: assert <xarray.DataArray 'labels'")
def test_a_files_mask_outlasts_a_change_of_type():
    with rasterio.open(rasters.write("a.tif", np.int16(LOGITS)), "r+") as file:
        file.write_mask(np.tile(np.arange(60) >= 10, (60, 1)))
    with unless_refused:
        assert (seamline.label(rioxarray.open_rasterio("a.tif").astype("f4"), **HOW).labels == 255).sum() == 600


@pytest.mark.parametrize("options", [{}, {"lock": False}])
def test_a_lazy_change_of_type_does_not_lose_a_files_mask_in_silence(options):
    rasters.write("a.tif", np.int16(LOGITS), mask=np.tile(np.arange(60) >= 10, (60, 1)))
    unmasked, masked = (rioxarray.open_rasterio("a.tif", chunks=True, masked=it, **options) for it in (False, True))
    with pytest.raises(seamline.BadInput, match="masked=True"):
        seamline.label(unmasked.astype("f4") / 2, **HOW)
    for sound in masked, unmasked.where(unmasked.x >= unmasked.x[10]):
        assert (seamline.label(sound.astype("f4") / 2, **HOW).labels == 255).sum() == 600


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_file_of_zeros_and_ones_means_the_same_once_it_is_masked(is_loaded):
    file = rasters.write("a.tif", np.uint8(LOGITS == LOGITS.max(0)), nodata=255)
    masked = rioxarray.open_rasterio(file, masked=True)
    models = file, masked.load() if is_loaded else masked
    assert len({seamline.label(it, scores="probabilities", threads=1).score for it in models}) == 1


def named(path, values, *names):
    with rasterio.open(rasters.write(path, values), "r+") as file:
        file.descriptions = names
    return rioxarray.open_rasterio(path)


def names_in_the_map_of(scores, **options):
    seamline.label(scores, "map.tif", overwrite=True, **HOW | options)
    return [it["name"] for it in seamline.areas("map.tif")["classes"] if it["pixels"]]


@pytest.mark.parametrize("prepare", [lambda it: it, lambda it: it.load(), lambda it: it.chunk()[:, 5:, ::-1]])
def test_bands_that_were_renumbered_or_joined_do_not_keep_the_names_of_others(prepare):
    first = prepare(named("a.tif", LOGITS, "water", "trees", "town"))
    second = prepare(named("b.tif", LOGITS[:, ::-1], "sand", "rock", "ice"))
    assert "water" not in names_in_the_map_of(first.assign_coords(band=[0, 1, 2])[1:])
    assert "trees" not in names_in_the_map_of(xarray.concat([first[:1], second[1:2]], "band"))
    assert names_in_the_map_of(first[1:]) == ["trees", "town"]
    assert names_in_the_map_of(first.copy(data=np.log(rasters.softmax(first.values)))) == ["water", "trees", "town"]


def test_nor_do_they_after_arithmetic():
    renumbered = named("a.tif", LOGITS, "water", "trees", "town").assign_coords(band=[0, 1, 2])[1:]
    with xarray.set_options(keep_attrs=True), unless_refused:
        assert "water" not in names_in_the_map_of(renumbered / 2)


def test_a_legend_must_still_agree_with_some_bands_of_a_file_after_arithmetic():
    halved = named("a.tif", LOGITS, "water", "trees", "town")[1:].copy(data=LOGITS[1:] / 2)
    assert names_in_the_map_of(halved, legend={"classes": [{"name": "trees"}, {"name": "town"}]}) == ["trees", "town"]
    with pytest.raises(seamline.BadInput, match="legend"):
        names_in_the_map_of(halved, legend={"classes": [{"name": "town"}, {"name": "trees"}]})


@pytest.mark.known_bug("Z13", fails_with="assert 'town' not in [")
def test_a_band_that_replaces_one_of_a_file_does_not_take_its_name():
    first, second = named("a.tif", LOGITS, "water", "trees", "town"), named("b.tif", -LOGITS, "sand", "rock", "ice")
    assert "town" not in names_in_the_map_of(xarray.concat([first[:2], second[2:]], "band"))


def test_a_stack_of_named_classes_keeps_their_scale():
    pairs = zip("abc", LOGITS, strict=True)
    bands = xarray.Dataset({name: (("y", "x"), np.int16(4 * it), {"scale_factor": 0.25}) for name, it in pairs})
    wanted = seamline.label(bands, **HOW).labels
    with unless_refused:
        assert (seamline.label(bands.to_dataarray("band"), **HOW).labels == wanted).all()


def test_a_box_of_whole_degrees_is_not_taken_for_pixels():
    box = {"type": "Polygon", "coordinates": [[[12, 36], [16, 36], [16, 39], [12, 39], [12, 36]]]}
    Path("a.geojson").write_text(json.dumps({"type": "Feature", "properties": {"class": 1}, "geometry": box}))
    with pytest.raises(seamline.BadInput):
        seamline.label(LOGITS, pins="a.geojson", **HOW)


def test_each_array_that_is_misread_is_identical_to_a_sound_one():
    def is_twin(mistake, sound):
        encodings = [[it.encoding, *(it[name].encoding for name in sorted(it.coords))] for it in (mistake, sound)]
        return mistake.identical(sound) and encodings[0] == encodings[1]

    def placed(values):
        return xarray.DataArray(values, dims=["band", "y", "x"]).rio.write_transform(rasters.TRANSFORM)

    assert is_twin(placed(LOGITS)[:, 16:].copy(), placed(LOGITS[:, 16:].copy()))

    whole = np.int16(4 * LOGITS)
    files = rasters.write("a.tif", whole, mask=LOGITS[0] > 0), rasters.write("b.tif", whole)
    assert is_twin(*(rioxarray.open_rasterio(it).astype("f4") for it in files))

    bands = dict(zip("cab", whole, strict=True))
    scaled = xarray.Dataset({name: (("y", "x"), it, {"scale_factor": 0.25}) for name, it in bands.items()})
    assert is_twin(scaled.to_dataarray("band"), xarray.DataArray(whole, {"band": list(bands)}, ["band", "y", "x"]))

    xarray.Dataset({name: (("y", "x"), it) for name, it in bands.items()}).to_zarr("a.zarr", zarr_format=2)
    computed = xarray.open_zarr("a.zarr").compute().drop_encoding()
    assert is_twin(computed, xarray.Dataset({name: (("y", "x"), bands[name]) for name in computed}))

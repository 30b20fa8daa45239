"""Everyday ways to come by an xarray, which lose some of its meaning. Each is read rightly or refused."""

import numpy as np
import pytest
import rasterio
import rioxarray
import xarray

import rasters
import seamline

NAMES = ["water", "trees", "grass", "crops", "built"]
LEGEND = {"classes": [{"name": name} for name in NAMES]}
LOGITS = rasters.speckled(0, 40, 56, parcel=8)[1]
BYTES = np.uint8(np.rint(255 * rasters.softmax(3 * LOGITS)))
READ = dict(scores="logits", smoothing=0)
DATES = np.array(["2021", "2022", "2023", "2024", "2025"], "datetime64[ns]")

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(params=["in memory", "lazy"])
def held(request):
    return lambda array: array.compute() if request.param == "in memory" else array.chunk()


def is_right(result):
    return (np.asarray(result) == LOGITS.argmax(0)).mean() > 0.995


def dataset_of(bands, names=NAMES, **attributes):
    return xarray.Dataset({name: (("y", "x"), band, attributes) for name, band in zip(names, bands)})


@pytest.mark.parametrize("dimension", ["time", "acquired"])
def test_dates_are_not_taken_for_classes(held, dimension):
    series = held(xarray.DataArray(LOGITS, {dimension: DATES}, (dimension, "y", "x")))
    with pytest.raises(seamline.BadInput, match=dimension):
        seamline.label(series, **READ)
    assert is_right(seamline.label(series, trust_input=True, **READ))


def test_a_time_axis_of_one_date_is_left_out(held):
    dataset = dataset_of(LOGITS).expand_dims(time=DATES[:1])
    stack = dataset.to_dataarray("band")
    for given in (dataset, stack, stack.transpose("y", "time", "x", "band")):
        result = seamline.label(held(given), guide=held(given), **READ)
        assert is_right(result) and result.labels.dims == ("y", "x") and result.labels.time == DATES[0]


def placed(values, transform=rasters.TRANSFORM):
    stated = {"proj:code": "EPSG:32633", "proj:transform": list(transform)[:6]}
    return xarray.DataArray(values, dims=("band", "y", "x"), name="scores", attrs=stated)


def with_its_shape(array):
    return array.assign_attrs({"proj:shape": [array.sizes["y"], array.sizes["x"]]})


def are_indistinguishable(one, other):
    """In values, order, attributes and encodings."""
    views = [it.to_dict(data="list", encoding=True) for it in (one, other)]
    return one.identical(other) and repr(views[0]) == repr(views[1])


@pytest.mark.parametrize("source", ["memory", "dask", "zarr", "zarr over dask", "tiff", "loaded tiff", "computed tiff"])
def test_a_slice_without_coordinates_is_not_placed_at_the_corner_of_the_whole(source, tmp_path):
    whole = placed(LOGITS).chunk(20) if source == "dask" else placed(LOGITS)
    if "zarr" in source:
        whole.to_zarr(tmp_path / "a.zarr")
        whole = xarray.open_zarr(tmp_path / "a.zarr", chunks={} if "dask" in source else None).scores
    elif "tiff" in source:
        whole = rioxarray.open_rasterio(rasters.write(tmp_path / "a.tif", LOGITS), parse_coordinates=False)
        whole = whole.chunk(20) * 2 if "computed" in source else whole
    for part in (whole[:, 16:, 24:], whole[:, ::2], whole[:, :, 16:], whole[:, 16:].to_dataset(name="scores")):
        part = part.compute().copy() if "loaded" in source else part
        with pytest.raises(seamline.BadInput, match="a slice without coordinates"):
            seamline.label(part, **READ)
        assert seamline.label(part, trust_input=True, **READ).geotransform == rasters.TRANSFORM.to_gdal()
    for uncut in (whole, whole[1:], whole.transpose("x", "band", "y"), whole.chunk().pad(x=2)[..., 2:-2]):
        assert seamline.label(with_its_shape(uncut), **READ).geotransform == rasters.TRANSFORM.to_gdal()
    if source in ("tiff", "loaded tiff"):
        assert seamline.label(whole[1:], **READ).geotransform == rasters.TRANSFORM.to_gdal()


def test_a_slice_whose_transform_is_right_needs_no_coordinates(held, tmp_path):
    whole = rioxarray.open_rasterio(rasters.write(tmp_path / "a.tif", LOGITS), parse_coordinates=False)
    moved = rasters.TRANSFORM @ rasterio.Affine.translation(24, 16)
    assert seamline.label(held(whole)[:, 16:, 24:].rio.write_transform(moved), **READ).geotransform == moved.to_gdal()
    for corner in (held(whole)[:, :16, :24], placed(LOGITS)[1:, :16, :24]):
        assert seamline.label(with_its_shape(corner), **READ).geotransform == rasters.TRANSFORM.to_gdal()


COMPUTED = {
    "lazy": np.tanh,
    "renamed": lambda it: np.tanh(it.rename({name: name[::-1] for name in it})),
    "loaded": lambda it: it.compute() * 2,
}


@pytest.mark.parametrize("how", COMPUTED)
@pytest.mark.parametrize("count", [2, 5])
@pytest.mark.parametrize("is_consolidated", [False, True])
def test_a_dataset_computed_from_a_store_is_not_read_in_the_stores_order(how, count, is_consolidated, tmp_path):
    dataset_of(LOGITS[:count] / 4).to_zarr(tmp_path / "a", consolidated=is_consolidated)
    computed = COMPUTED[how](xarray.open_zarr(tmp_path / "a"))
    for call in [
        lambda **trust: seamline.label(computed, **READ, **trust),
        lambda **trust: seamline.label(seamline.Grid(computed, 0, 0), **trust),
        lambda **trust: seamline.predict(np.copy, computed, tmp_path / "p.zarr", **trust),
    ]:
        with pytest.raises(seamline.BadInput, match="order that a Zarr store"):
            call()
        call(trust_input=True)
    names = [name[::-1] if how == "renamed" else name for name in NAMES[:count]]
    by_legend = seamline.label(computed, legend={"classes": [{"name": name} for name in names]}, **READ)
    stacked = seamline.label(xarray.concat([computed[name] for name in names], "band"), **READ)
    assert by_legend.digest == stacked.digest and (stacked.labels == LOGITS[:count].argmax(0)).mean() > 0.99


def test_coordinates_betray_a_store_when_nothing_else_does(tmp_path):
    dataset_of(LOGITS[:2]).assign_coords(x=np.arange(56.0)).to_zarr(tmp_path / "a")
    with pytest.raises(seamline.BadInput, match="order that a Zarr store"):
        seamline.label(np.tanh(xarray.open_zarr(tmp_path / "a").compute()), **READ)


def test_weights_take_a_stores_order_only_if_they_know_the_names(tmp_path):
    dataset_of(LOGITS).to_zarr(tmp_path / "a.zarr")
    computed = xarray.open_zarr(tmp_path / "a.zarr") * 1
    named, nameless = (
        seamline.learn([seamline.Scene(it, LOGITS.argmax(0))], labels=5, max_rounds=2) for it in (computed, LOGITS)
    )
    assert (seamline.label(computed, weights=named).labels == LOGITS.argmax(0)).mean() > 0.8
    with pytest.raises(seamline.BadInput, match="order that a Zarr store"):
        seamline.label(computed, weights=nameless)


@pytest.mark.parametrize(
    "names", ["abcde", ["class_11", "class_21", "class_22", "class_41", "class_90"], NAMES, sorted(NAMES)]
)
def test_variables_in_an_order_that_was_chosen_keep_it(held, names):
    assert is_right(seamline.label(held(dataset_of(LOGITS, names)), **READ))


def test_an_order_may_be_chosen_from_a_store(held, tmp_path):
    dataset_of(LOGITS).to_zarr(tmp_path / "a.zarr")
    assert is_right(seamline.label(held(xarray.open_zarr(tmp_path / "a.zarr")[NAMES] * 2), **READ))
    rasters.as_xarray(LOGITS).to_zarr(tmp_path / "b.zarr")
    image = xarray.open_zarr(tmp_path / "b.zarr").logits
    classes = {name: 2 * image.isel({image.dims[0]: band}, drop=True) for band, name in enumerate(sorted(NAMES))}
    assert is_right(seamline.label(xarray.Dataset(classes), **READ))


@pytest.mark.parametrize("kind", [np.int16, np.float32])
def test_the_scale_of_logits_that_to_dataarray_drops_is_missed(held, kind):
    dataset = dataset_of(kind(np.rint(100 * LOGITS)), scale_factor=0.01)
    stack, options = held(dataset.to_dataarray("band")), dict(scores="logits", smoothing=1)
    with pytest.raises(seamline.BadInput, match="no scale"):
        seamline.label(stack, **options)
    assert len({seamline.label(it, **options).digest for it in (dataset, stack.assign_attrs(scale_factor=0.01))}) == 1
    for sound in (np.rint(8 * LOGITS), 100 * (LOGITS == LOGITS.max(0))):
        stack = held(dataset_of(kind(sound)).to_dataarray("band"))
        found = seamline.label(stack if len(np.unique(sound)) == 2 else stack.assign_attrs(scale_factor=1), **options)
        assert found.digest == seamline.label(kind(sound), **options).digest


def test_some_mistakes_are_the_very_same_as_a_sound_input_and_are_treated_alike(tmp_path):
    """No rule can tell these pairs apart, so the rare ones must state what they are."""
    copied, chip = placed(LOGITS)[:, 16:].copy(), placed(LOGITS[:, 16:].copy())
    assert are_indistinguishable(copied, chip) and copied.data.base is None
    with pytest.raises(seamline.BadInput, match="proj:shape"):
        seamline.label(chip, **READ)
    assert seamline.label(with_its_shape(chip), **READ).geotransform == rasters.TRANSFORM.to_gdal()

    whole = np.int16(4 * LOGITS)
    unscaled, meant = (dataset_of(whole, **stated).to_dataarray("band") for stated in ({"scale_factor": 0.25}, {}))
    assert are_indistinguishable(unscaled, meant)
    with pytest.raises(seamline.BadInput, match="scale_factor"):
        seamline.label(meant, scores="logits")
    meant = meant.assign_attrs(scale_factor=1)
    assert seamline.label(meant, scores="logits").digest == seamline.label(whole, scores="logits").digest

    dataset_of(LOGITS).to_zarr(tmp_path / "a.zarr", consolidated=False)
    computed = np.positive(xarray.open_zarr(tmp_path / "a.zarr").compute())
    bands = LOGITS[[NAMES.index(name) for name in computed]]
    chosen = dataset_of(bands, list(computed))
    assert are_indistinguishable(computed, chosen)
    assert seamline.label(chosen, **READ).digest == seamline.label(bands, **READ).digest


@pytest.mark.parametrize(
    "kind, nodata", [(np.uint16, 0), (np.uint8, 0), (np.int16, -9999), (np.float32, -9999), (np.uint16, 65535)]
)
def test_the_nodata_value_that_to_dataarray_drops_is_missed(held, kind, nodata, tmp_path):
    values = kind(10 * LOGITS + 100)
    values[:, :, :10] = nodata
    dataset = dataset_of(values, nodata=nodata)
    stack = held(dataset.to_dataarray("band"))
    for call in [
        lambda: seamline.label(stack, **READ),
        lambda: seamline.label(LOGITS, guide=stack, **READ),
        lambda: seamline.learn([seamline.Scene(stack, LOGITS.argmax(0))], labels=5),
        lambda: seamline.predict(np.copy, stack, tmp_path / "p.zarr"),
    ]:
        with pytest.raises(seamline.BadInput, match=f"assign_attrs.nodata={nodata}"):
            call()
    for advised in (
        dataset,
        stack.assign_attrs(nodata=nodata, scale_factor=1),
        xarray.concat([dataset[name] for name in NAMES], "band"),
    ):
        assert (seamline.label(advised, **READ).labels == 255).sum() == 400
    assert (seamline.label(stack, trust_input=True, **READ).labels != 255).all()


def test_stacked_probabilities_keep_their_holes(held):
    stack = dataset_of(BYTES * (np.arange(56) >= 10), nodata=0).to_dataarray("band")
    assert (seamline.label(held(stack), scores="probabilities").labels == 255).sum() == 400


def test_a_stacked_image_may_have_white_clouds_and_black_specks():
    image = BYTES[:3].copy()
    image[:, :20], image[:, 20:], image[:, 30::2, ::2] = 255, image[:, 20:] | 1, 0
    assert is_right(seamline.label(LOGITS, guide=dataset_of(image).to_dataarray("band"), **READ))


@pytest.mark.parametrize("nodata", [0, 255])
def test_masking_band_by_band_makes_no_holes_of_the_surest_pixels(held, nodata, tmp_path):
    file = rasters.write(tmp_path / "a.tif", np.where(np.arange(56) < 10, np.uint8(nodata), BYTES), nodata=nodata)
    expected = seamline.label(file, scores="probabilities", smoothing=0).labels
    opened = xarray.open_dataset(file, engine="rasterio")
    assert (np.asarray(seamline.label(held(opened), trust_input=True, **READ)) == expected).all()
    for computed in (held(opened / 255), rasterio.open(file).read(masked=True) / 255):
        with pytest.raises(seamline.BadInput, match="without masking"):
            seamline.label(computed, scores="probabilities")


def test_one_band_of_probabilities_may_still_mark_a_hole():
    probabilities = BYTES / 255
    probabilities[0, :10] = np.nan
    assert (seamline.label(probabilities, scores="probabilities").labels == 255).sum() == 560


def test_the_names_that_rioxarray_keeps_are_held_against_the_legend(held, tmp_path):
    with rasterio.open(rasters.write(tmp_path / "a.tif", LOGITS[::-1]), "r+") as file:
        file.descriptions = NAMES[::-1]
    opened = held(rioxarray.open_rasterio(tmp_path / "a.tif"))
    with pytest.raises(seamline.BadInput, match="legend"):
        seamline.label(opened, legend=LEGEND, **READ)
    assert is_right(seamline.label(opened[::-1], legend=LEGEND, **READ))


@pytest.mark.parametrize("is_decoded", [False, True])
def test_flags_outside_the_valid_range_are_holes_whether_or_not_xarray_unpacks_them(held, is_decoded, tmp_path):
    packed = np.int16(np.clip(100 * LOGITS, -300, 300))
    packed[:, :5] = 30_000
    attributes = dict(scale_factor=0.01, valid_range=[-300, 300])
    xarray.Dataset({"scores": (("band", "y", "x"), packed, attributes)}).to_zarr(tmp_path / "a.zarr")
    opened = held(xarray.open_zarr(tmp_path / "a.zarr", mask_and_scale=is_decoded))
    assert (seamline.label(opened, **READ).labels == 255).sum() == 5 * 56


def test_predict_does_not_drop_the_place_of_an_image_with_uneven_coordinates(tmp_path):
    image = rasters.as_xarray(LOGITS).logits.isel(x=[*range(10), *range(30, 56)])
    with pytest.raises(seamline.BadInput, match="even"):
        seamline.predict(np.copy, image, tmp_path / "p.zarr")
    seamline.predict(np.copy, image, tmp_path / "p.zarr", trust_input=True)


def test_equal_calls_with_arrays_write_the_same_bytes(held, tmp_path):
    scores = held(rasters.as_xarray(LOGITS))
    for name in ("a.tif", "b.tif"):
        seamline.label(scores, tmp_path / name, guide=scores, pins=LOGITS.argmax(0), **READ)
    assert (tmp_path / "a.tif").read_bytes() == (tmp_path / "b.tif").read_bytes()


def test_equal_calls_with_a_grid_write_the_same_bytes(tmp_path):
    for name in ("a.tif", "b.tif"):
        seamline.label(seamline.Grid(LOGITS, 1, 1), tmp_path / name)
    assert (tmp_path / "a.tif").read_bytes() == (tmp_path / "b.tif").read_bytes()


def test_a_grid_mapping_may_have_any_name(held):
    array = rasters.as_xarray(LOGITS).logits.drop_vars("spatial_ref").rio.write_crs(32633, grid_mapping_name="my-crs")
    assert rasterio.CRS.from_user_input(seamline.label(held(array), **READ).crs) == rasters.UTM

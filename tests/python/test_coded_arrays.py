"""An array gives the same answer as the file that it came from, or is refused: N8, N9, N12 and N14."""
import dask.array
import numpy as np
import pytest
import rasterio
import rioxarray
import xarray
import zarr

import rasters
import seamline

READ = dict(scores="logits", smoothing=1.5)
LEARN = dict(labels=3, max_rounds=3)

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def fields(labels=3, seed=0):
    """Noisy logits of square fields, and the truth."""
    draw = np.random.default_rng(seed)
    truth = np.kron(draw.integers(0, labels, (6, 8)), np.ones((8, 8), int))
    logits = 2.0 * (np.arange(labels)[:, None, None] == truth) + draw.normal(size=(labels, *truth.shape))
    return logits.astype(np.float32), truth.astype(np.uint8)


def tif(name, values, scales=None, offset=0, transform=rasters.TRANSFORM, **more):
    values = values.reshape(-1, *values.shape[-2:])
    with rasterio.open(name, "w", "GTiff", *values.shape[:0:-1], len(values), rasters.UTM, transform, values.dtype, **more) as file:
        file.write(values)
        if scales:
            file.scales, file.offsets = np.broadcast_to(scales, len(values)).tolist(), [offset] * len(values)
    return name


def stored_logits(name, seed=0):
    """In sixteenths of a nat, with a strip that has no data."""
    stored = np.round(16 * fields(seed=seed)[0]).astype(np.int16)
    stored[:, 5 * seed : 5 * seed + 5] = -9999
    return tif(name, stored, 1 / 16, 2, nodata=-9999)


def stored_classes(name):
    """The nodata value is also the code of a class."""
    return tif(name, np.where(np.arange(64) < 40, fields()[1], 0).astype(np.uint8), nodata=0)


def with_missing_value(name):
    array = rioxarray.open_rasterio(name).load()
    array.attrs["missing_value"] = array.attrs.pop("_FillValue")
    return array


def in_zarr(name):
    array = rioxarray.open_rasterio(name)
    attributes = {key: float(array.attrs[key]) for key in ("_FillValue", "scale_factor", "add_offset")}
    return zarr.create_array({}, data=array.values, attributes=attributes)


KINDS = {
    "rasterio": rasterio.open,
    "lazy xarray": rioxarray.open_rasterio,
    "loaded xarray": lambda name: rioxarray.open_rasterio(name).load(),
    "xarray over dask": lambda name: rioxarray.open_rasterio(name, chunks=20).transpose("x", "band", "y"),
    "masked xarray": lambda name: rioxarray.open_rasterio(name, masked=True).load(),
    "decoded xarray": lambda name: rioxarray.open_rasterio(name, mask_and_scale=True),
    "missing_value": with_missing_value,
    "dataset": lambda name: rioxarray.open_rasterio(name, band_as_variable=True),
    "split into a dataset": lambda name: rioxarray.open_rasterio(name).to_dataset("band"),
    "converted to floats": lambda name: rioxarray.open_rasterio(name).astype(np.float32),
    "zarr": in_zarr,
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("argument", ["model", "guide", "pins"])
def test_labeling_reads_an_array_as_its_file(kind, argument):
    files = dict(model=stored_logits("logits.tif"), guide=stored_logits("guide.tif", 1), pins=stored_classes("pins.tif"))
    expected = seamline.label(**files, **READ)
    found = seamline.label(**files | {argument: KINDS[kind](files[argument])}, **READ)
    with rasterio.open("logits.tif") as logits, rasterio.open("pins.tif") as pins:
        holes, is_free = ~logits.read_masks().all(0), pins.read_masks(1) == 0
    assert holes.sum() == 5 * 64 and ((np.asarray(expected) == 255) == (holes & is_free)).all()
    assert (found.digest, found.score) == (expected.digest, expected.score)


@pytest.mark.parametrize("kind", KINDS)
def test_learning_reads_an_array_as_its_file(kind):
    files = dict(features=stored_logits("features.tif"), annotations=stored_classes("annotations.tif"), guide=stored_logits("guide.tif", 1))
    expected = seamline.learn(".", validate=".", **LEARN)
    scene = seamline.Scene(**{role: KINDS[kind](name) for role, name in files.items()})
    found = seamline.learn([scene], validate=[scene], **LEARN)
    assert (found.digest, found.report["validation"]) == (expected.digest, expected.report["validation"])
    array = KINDS[kind](files["features"])
    # The annotations lack a class, and the features have a band for each.
    assert len({seamline.label(it, guide="guide.tif", weights=found, trust_input=True).digest for it in (array, "features.tif")}) == 1


@pytest.mark.parametrize("kind", KINDS)
def test_a_network_sees_an_array_as_its_file(kind):
    name = stored_logits("image.tif")
    stores = [seamline.predict(np.copy, image, f"{number}.zarr", 32, 0) for number, image in enumerate([name, KINDS[kind](name)])]
    assert np.array_equal(*(zarr.open(store)[:] for store in stores))


@pytest.mark.parametrize("kind", ["lazy xarray", "loaded xarray", "decoded xarray", "dataset", "zarr"])
def test_a_grid_applies_a_scale(kind):
    stored = np.round(16 * fields()[0]).astype(np.int16)
    array = KINDS[kind](tif("logits.tif", stored, 1 / 16, nodata=-9999))
    assert seamline.label(seamline.Grid(array, 1.0, 1.0)).digest == seamline.label(seamline.Grid(stored / 16, 1.0, 1.0)).digest


def scaled_in_place(array):
    array *= array.scale_factor
    return array


@pytest.mark.parametrize("step", [1 / 16, 2])
def test_an_xarray_is_never_scaled_twice(step):
    """N26. Arithmetic keeps an xarray's attributes."""
    array = rioxarray.open_rasterio(tif("logits.tif", np.round(16 * fields()[0]).astype(np.int16), step), masked=True).load()
    scaled = (array * step).assign_attrs(array.attrs)
    for twice in [scaled, scaled.chunk(20), scaled.to_dataset("band"), *([scaled_in_place(array)] if step < 1 else [])]:
        for call in [
            lambda: seamline.label(twice, **READ),
            lambda: seamline.label("logits.tif", guide=twice, **READ),
            lambda: seamline.label(seamline.Grid(twice, 1, 1)),
            lambda: seamline.learn([seamline.Scene(twice, fields()[1])], **LEARN),
            lambda: seamline.predict(np.copy, twice, "out.zarr"),
        ]:
            with pytest.raises(seamline.BadInput, match="scaled already"):
                call()
    del scaled.attrs["scale_factor"]
    assert seamline.label(scaled, **READ).digest == seamline.label("logits.tif", **READ).digest


@pytest.mark.parametrize("kind, scale, offset", [(np.int16, 2, 0), (np.int16, 3, 5), (np.int16, 1, -7), (np.float32, 0.25, 0)])
def test_nor_is_one_whose_values_look_like_stored_ones(kind, scale, offset):
    """N34. Integers under a whole scale, and the floats of a file of floats."""
    name = tif("logits.tif", kind(4 * np.tile(fields()[0], 5)), scale, offset)
    array = rioxarray.open_rasterio(name).load()
    for honest in [array, array.chunk(100), array.to_dataset("band"), array.transpose("x", "band", "y")]:
        assert seamline.label(honest, **READ).digest == seamline.label(name, **READ).digest
    seamline.label(array[1:, 7:, 30:], **READ)
    seamline.label(seamline.Grid(array, 1, 1))
    scaled = (array * scale + offset).assign_attrs(array.attrs)
    array = rioxarray.open_rasterio(name)
    array *= scale
    array += offset
    for twice in [scaled, array, array.chunk(100), array.to_dataset("band"), seamline.Grid(array, 1, 1)]:
        with pytest.raises(seamline.BadInput, match="scaled already"):
            seamline.label(twice, **({} if isinstance(twice, seamline.Grid) else READ))


@pytest.mark.parametrize("kind", ["lazy xarray", "loaded xarray", "xarray over dask", "masked xarray", "dataset"])
def test_a_file_of_floats_may_have_a_scale(kind):
    name = tif("logits.tif", 4 * fields()[0], 1 / 4)
    assert seamline.label(KINDS[kind](name), **READ).digest == seamline.label(name, **READ).digest


def test_an_xarrays_variable_is_an_array():
    name = stored_logits("logits.tif")
    assert seamline.label(rioxarray.open_rasterio(name).variable, **READ).digest == seamline.label(name, **READ).digest


class FileVariable:
    """As netCDF4's variables do, it gives NumPy a masked array."""

    def __init__(self, values):
        self.values = values

    def __array__(self, dtype=None, copy=None):
        return self.values


def test_a_mask_is_not_lost_on_the_way_to_numpy():
    """N35."""
    logits, truth = fields()
    masked = np.ma.masked_greater(logits, 4)
    assert seamline.label(FileVariable(masked), **READ).digest == seamline.label(masked, **READ).digest
    drawn = np.ma.masked_equal(truth, 0)
    assert seamline.label(logits, pins=FileVariable(drawn), **READ).digest == seamline.label(logits, pins=drawn, **READ).digest
    assert len({seamline.learn([seamline.Scene(logits, it)], **LEARN).digest for it in (drawn, FileVariable(drawn))}) == 1
    for bands in [[list(band) for band in masked], list(dask.array.from_array(masked)), list(map(FileVariable, masked))]:
        with pytest.raises(seamline.BadInput, match="is a list"):
            seamline.label(bands, **READ)
    for bands in [logits.tolist(), list(logits), list(dask.array.from_array(logits))]:
        assert np.array_equal(seamline.label(bands, **READ), seamline.label(logits, **READ))


def test_every_value_for_no_data_counts():
    """N36."""
    logits = fields()[0]
    logits[:, :3] = -9999

    def stating(values, **attributes):
        return xarray.DataArray(values, dims=("band", "y", "x"), attrs=attributes)

    named = stating(logits, _FillValue=-9999).to_dataset("band")
    named[0].attrs["long_name"] = named[1].attrs["long_name"] = named[2].attrs["long_name"] = "logits"
    for array in [
        stating(logits, _FillValue=np.nan, missing_value=-9999),
        stating(np.where(logits == -9999, np.float32(1e20), logits), _FillValue=np.float32(1e20), missing_value=1e20),
        stating(np.float16(logits), _FillValue=-9999),
        named,
    ]:
        assert (np.asarray(seamline.label(array, **READ)) == 255).sum() == 3 * 64
    with pytest.raises(seamline.BadInput, match="several values for no data"):
        seamline.label(stating(logits, _FillValue=-1, missing_value=-9999), **READ)
    with pytest.raises(seamline.BadInput, match="states a scale"):
        seamline.label(named.assign_attrs(scale_factor=0.5), **READ)


def test_what_lies_under_a_mask_in_one_band_is_never_read():
    """N49. Arithmetic leaves a masked 0 as it is, and as a logit that would be the likeliest class."""
    probabilities = np.exp(fields()[0])
    probabilities[1, 20:30] = 0
    probabilities /= probabilities.sum(axis=0)
    logits = np.ma.log(rasterio.open(tif("image.tif", probabilities, nodata=0)).read(masked=True))
    expected = seamline.label(logits.filled(np.nan), **READ)
    assert (np.asarray(expected) == 255).sum() == 10 * 64
    for array in [logits, dask.array.from_array(logits, 20, asarray=False)]:
        assert seamline.label(array, **READ).digest == expected.digest


@pytest.mark.parametrize("kind, nodata", [(np.uint8, 0), (np.uint8, 255), (np.uint16, 0), (np.float32, 0), (np.float32, -np.inf)])
def test_an_image_that_is_masked_band_by_band_follows_its_files_rule_if_it_knows_that(kind, nodata):
    """N50. The file takes such a value for data unless it is in all bands, and so does an array that is not masked (N44)."""
    stored = np.clip(20 * fields()[0] + 100, 1, 254).astype(kind)
    stored[:, :5] = stored[1, 20:30] = nodata
    name = tif("image.tif", stored, nodata=nodata)
    by_path = seamline.label(name, **READ)
    assert (np.asarray(by_path) == 255).sum() == 5 * 64
    for unmasked in [rasterio.open(name), rioxarray.open_rasterio(name), rioxarray.open_rasterio(name).load()]:
        assert seamline.label(unmasked, **READ).digest == by_path.digest

    with_nan = np.where(stored == nodata, np.float32("nan"), stored)
    assert (np.asarray(seamline.label(with_nan, **READ)) == 255).sum() == 15 * 64
    xarrays = [KINDS["masked xarray"](name), KINDS["decoded xarray"](name), xarray.open_dataset(name, engine="rasterio", chunks=20)]
    for call in [lambda array: seamline.label(array, **READ), lambda array: seamline.label(fields()[0], guide=array, **READ)]:
        assert len({call(array).digest for array in [with_nan, rasterio.open(name).read(masked=True)]}) == 1
        assert all(np.array_equal(call(array), call(name)) for array in xarrays)


@pytest.mark.parametrize("kind", ["rasterio", "lazy xarray"])
@pytest.mark.parametrize("nodata, holes", [(None, 0), ("none", 0), ([-9999] * 3, 5 * 64), ([-9999, None, None], 5 * 64)])
def test_a_stores_nodata_need_not_be_one_number(kind, nodata, holes):
    """N51, N52."""
    logits = fields()[0]
    logits[:, :5] = -9999
    zarr.create_array("logits.zarr", data=logits, attributes={"nodata": nodata}, zarr_format=2, fill_value=None, compressors=None)
    expected, found = (seamline.label(it, trust_input=not holes, **READ) for it in ("logits.zarr", KINDS[kind]("logits.zarr")))
    assert (np.asarray(expected) == 255).sum() == holes and found.digest == expected.digest


@pytest.mark.parametrize("kind", ["rasterio", "lazy xarray", "loaded xarray", "xarray over dask", "dataset"])
def test_a_networks_output_keeps_its_holes_when_gdal_opens_it(kind):
    """N45."""
    store = seamline.predict(np.copy, stored_logits("image.tif"), "out.zarr", 32, 0)
    expected, found = (seamline.label(it, scores="probabilities", smoothing=1) for it in (store, KINDS[kind](store)))
    assert (np.asarray(expected) == 255).sum() == 5 * 64 and found.digest == expected.digest


def test_a_result_keeps_its_coordinates_as_an_argument():
    """N38."""
    logits = rioxarray.open_rasterio(tif("logits.tif", fields()[0]))
    result = seamline.label(logits, **READ)
    assert np.array_equal(seamline.label(logits, pins=result, **READ), result)
    with pytest.raises(seamline.BadInput, match="different grid"):
        seamline.label(logits.sortby("y"), pins=result, **READ)
    with pytest.raises(seamline.BadInput, match="different grid"):
        seamline.learn([seamline.Scene(logits.sortby("y"), result)], **LEARN)


def declared_missing(values):
    return xarray.DataArray(values, attrs={"_FillValue": values.flat[0]})


@pytest.mark.parametrize("spoil", [
    lambda values: np.ma.masked_equal(values, values.flat[0]),
    lambda values: list(np.ma.masked_equal(values, values.flat[0])),
    lambda values: dask.array.ma.masked_equal(dask.array.from_array(values), values.flat[0]),
    declared_missing,
    lambda values: FileVariable(np.ma.masked_equal(values, values.flat[0])),
    lambda values: [[*row] for row in np.ma.masked_equal(values, values.flat[0])] if values.ndim > 1 else declared_missing(values),
    lambda values: list(dask.array.ma.masked_equal(dask.array.from_array(values), values.flat[0])),
    lambda values: [declared_missing(np.asarray(part)) for part in values],
])
def test_a_grid_or_a_graph_refuses_missing_values(spoil):
    logits, truth = fields()
    scores = logits[:, 0].T
    for build in [
        lambda: seamline.Grid(spoil(logits), 1, 1),
        lambda: seamline.Grid(logits, spoil(np.ones((48, 63))), 1),
        lambda: seamline.Grid(logits, 1, 1, spoil(1 - np.eye(3))),
        lambda: seamline.Graph(spoil(scores)),
        lambda: seamline.Graph(scores, features=scores, annotations=spoil(truth[0])),
        lambda: seamline.Graph(scores).add_tables([[0, 1]], spoil(np.eye(3))),
    ]:
        with pytest.raises(seamline.BadInput, match="masked or missing|is a list"):
            build().save("model")


@pytest.mark.parametrize("kind", [np.uint8, bool, np.int8])
def test_masked_annotations_are_unlabeled(kind):
    """Even where 255 is the code of a class."""
    logits, truth = fields(labels=2)
    drawn = np.ma.array(truth.astype(kind), mask=np.broadcast_to(np.arange(64) >= 24, truth.shape))
    legend = {"classes": [{"name": "a"}, {"name": "b"}, {"name": "c", "value": 255}]}
    weights = seamline.learn([seamline.Scene(logits, drawn)], legend=legend, max_rounds=1)
    assert sum(weights.weights["made_from"]["data"]["class_pixels"]) == drawn.count()


def test_signed_numbers_may_stand_for_unsigned_ones():
    meant = np.uint8(20 * fields()[0] + 100)
    stored = xarray.DataArray(meant.view(np.int8), attrs={"_Unsigned": "true"})
    assert len({seamline.label(it, **READ).digest for it in (meant, stored, stored.chunk())}) == 1
    assert len({seamline.label(seamline.Grid(it, 9, 9)).digest for it in (meant, stored)}) == 1


def test_what_an_array_has_lost_of_its_file_is_refused():
    stored = np.round(16 * fields()[0]).astype(np.int16)
    with rasterio.open(tif("masked.tif", stored), "r+") as file:
        file.write_mask(fields()[1] > 0)
    assert seamline.label(rioxarray.open_rasterio("masked.tif", masked=True), **READ).digest == seamline.label("masked.tif", **READ).digest
    bands = rioxarray.open_rasterio(stored_logits("logits.tif"))
    for array, words in [
        (rioxarray.open_rasterio("masked.tif"), "a mask"),
        (rioxarray.open_rasterio("masked.tif", band_as_variable=True), "a mask"),
        (seamline.Grid(rioxarray.open_rasterio("masked.tif"), 1, 1), "a mask"),
        (rioxarray.open_rasterio(tif("scales.tif", stored, [1, 2, 3])), "differ in scale"),
        (rioxarray.open_rasterio("scales.tif", band_as_variable=True), "differ in fill value or scale"),
        (list(bands), "is a list"),
    ]:
        with pytest.raises(seamline.BadInput, match=words):
            seamline.label(array, **READ)


@pytest.mark.parametrize("has_crs", [True, False])
@pytest.mark.parametrize("move", [lambda it: it.sortby("y"), lambda it: it.assign_coords(x=it.x + 50_000)])
def test_arrays_on_different_grids_are_refused(move, has_crs):
    logits, truth = (rioxarray.open_rasterio(tif(f"{number}.tif", it)) for number, it in enumerate(fields()))
    if not has_crs:
        logits, truth = logits.drop_vars("spatial_ref"), truth.drop_vars("spatial_ref")
    assert np.array_equal(seamline.label(logits, pins=truth, guide=logits, **READ), truth[0])
    for call in [
        lambda: seamline.learn([seamline.Scene(logits, move(truth))], **LEARN),
        lambda: seamline.learn([seamline.Scene(logits.values, truth, move(logits))], **LEARN),
        lambda: seamline.label(logits, pins=move(truth), **READ),
        lambda: seamline.label("0.tif", pins=move(truth), **READ),
        lambda: seamline.label(logits, guide=move(logits), **READ),
        lambda: seamline.label(seamline.Grid(logits, 1, 1), pins=move(truth)),
        lambda: seamline.label(seamline.Grid(logits, move(truth[0, :, 1:]), move(truth[0, 1:]))),
    ]:
        with pytest.raises(seamline.BadInput, match="different grid"):
            call()


@pytest.mark.parametrize("angle", [0, 30])
@pytest.mark.parametrize("rows, columns", [(np.s_[7:8], np.s_[3:]), (np.s_[7:], np.s_[3:4]), (np.s_[7:], np.s_[3:])])
def test_a_slice_of_an_xarray_keeps_its_place(angle, rows, columns):
    """N20."""
    transform = rasters.TRANSFORM @ rasterio.Affine.rotation(angle)
    part = rioxarray.open_rasterio(tif("logits.tif", fields()[0], transform=transform))[:, rows, columns]
    expected = transform @ rasterio.Affine.translation(3, 7)
    assert seamline.label(part, **READ).geotransform == pytest.approx(expected.to_gdal(), abs=1e-6)


def test_a_saved_model_is_never_mixed_with_an_earlier_one():
    logits, truth = fields()
    for folder, earlier, later, words in [
        ("grid", seamline.Grid(logits, 1, 1, 9 - 9 * np.eye(3)), seamline.Grid(logits, 1, 1), "penalty.npy"),
        ("guided", seamline.Scene(logits, truth, logits), seamline.Scene(logits, truth), "guide.npy"),
        ("plain", seamline.Scene(logits, truth), seamline.Scene(dask.array.from_array(logits), truth), "features.npy"),
        ("graph", seamline.Graph(logits[0]), seamline.Grid(logits, 1, 1), "graph.json"),
        ("graph", seamline.Graph(logits[0]), seamline.Scene(logits, truth), "graph.json"),
    ]:
        earlier.save(folder)
        earlier.save(folder)
        with pytest.raises(seamline.BadInput, match=words):
            later.save(folder)


def test_a_graph_that_cannot_be_saved_leaves_the_earlier_one(monkeypatch):
    """N37."""
    def fills_the_disk(file, **arrays):
        open(file, "wb").close()
        raise OSError("no space left")

    seamline.Graph(np.eye(3)).save("graph")
    monkeypatch.setattr(np, "savez", fills_the_disk)
    with pytest.raises(OSError, match="no space"):
        seamline.Graph(-np.eye(3)).save("graph")
    assert seamline.label("graph").score == 3


def test_a_scene_may_be_saved_over_the_files_that_it_reads():
    logits, truth = fields()
    seamline.Scene(dask.array.from_array(logits), truth).save("scene")
    seamline.Scene(dask.array.from_zarr("scene/features.zarr") + 1, np.load("scene/annotations.npy", mmap_mode="r")).save("scene")
    assert np.array_equal(zarr.open("scene/features.zarr")[:], logits + 1) and np.array_equal(np.load("scene/annotations.npy"), truth)

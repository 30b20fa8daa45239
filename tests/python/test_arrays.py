"""Arrays give the bits that the program gives for the same values in a file."""
import contextlib
import itertools

import numpy as np
import pytest
import rasterio
import xarray

import jobs
import rasters
import seamline

READ = dict(scores="logits", smoothing=1.5, tile=48)
FLAGS = ("--scores", "logits", "--smoothing", 1.5, "--tile", 48)

pytestmark = pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")


def write_tiff(path, array):
    bands, height, width = array.shape
    with rasterio.open(path, "w", "GTiff", width, height, bands, dtype=array.dtype) as file:
        file.write(array)
    return path


def assert_same(result, job):
    assert (result.labels == job.labels).all()
    assert result.rounds == job.rounds and result.digest == job.done["digest"]


@pytest.fixture(scope="module")
def expected(logits, tmp_path_factory):
    job = jobs.label(write_tiff(tmp_path_factory.mktemp("tiff") / "logits.tif", logits), *FLAGS)
    assert (job.labels != logits.argmax(0)).mean() > 0.1, "smoothing must matter here"
    return job


def spread(array):
    wide = np.full([2 * length + 1 for length in array.shape], np.nan, array.dtype)
    wide[1::2, 1::2, 1::2] = array
    return wide[1::2, 1::2, 1::2]


def unaligned(array):
    return np.frombuffer(b"?" + array.tobytes(), array.dtype, offset=1).reshape(array.shape)


LAYOUTS = {
    "as it is": lambda array: array,
    "fortran": np.asfortranarray,
    "classes last": lambda array: np.moveaxis(np.moveaxis(array, 0, 2).copy(), 2, 0),
    "backwards": lambda array: array[::-1, ::-1, ::-1].copy()[::-1, ::-1, ::-1],
    "spread": spread,
    "unaligned and read-only": unaligned,
}


@pytest.mark.parametrize("kind", ["f2", "f4", "f8", ">f4", "g"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_any_float_type_and_stride(logits, expected, kind, layout):
    assert_same(seamline.label(LAYOUTS[layout](logits.astype(kind)), threads=2, **READ), expected)


def test_an_xarray_keeps_its_coordinates_in_any_order(logits, expected):
    places = {"y": 500.0 - np.arange(logits.shape[1]), "x": 2.0 * np.arange(logits.shape[2]), "spatial_ref": 0}
    array = xarray.DataArray(logits, places, ("band", "y", "x"))
    for order in (("band", "y", "x"), ("x", "band", "y")):
        result = seamline.label(array.transpose(*order), **READ)
        assert_same(result, expected)
        assert result.labels.dims == ("y", "x") and result.labels.coords.equals(array.coords)
    beliefs = seamline.marginals(array, **READ).probabilities
    assert beliefs.dims == ("class", "y", "x") and np.allclose(beliefs.sum("class"), 1, atol=1e-2)


@pytest.mark.parametrize("names", [("band", "lat", "lon"), ("crop", "Latitude", "Longitude"), ("class", "v", "easting")])
def test_an_xarray_is_read_by_the_names_of_its_dimensions(logits, expected, names):
    """With (lat, lon, band) and at most 256 rows, latitude was once taken for the classes."""
    band, y, x = names
    for order in ((y, x, band), (x, y, band)):
        result = seamline.label(xarray.DataArray(logits, dims=names).transpose(*order), **READ)
        assert_same(result, expected)
        assert result.labels.dims == (y, x)


@pytest.mark.parametrize("names", [("a", "b", "c"), ("u", "v", "band"), ("y", "lat", "x")])
def test_an_xarray_whose_layout_is_ambiguous_is_refused(logits, names):
    with pytest.raises(seamline.BadInput, match="rename those to 'y' and 'x'"):
        seamline.label(xarray.DataArray(logits, dims=names), **READ)


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
def test_with_weights_the_classes_are_not_named_after_the_bands():
    """N54."""
    names, truth = ["water", "forest", "urban"], np.kron(np.arange(16).reshape(4, 4) % 3, np.ones((8, 8), int))
    features = xarray.DataArray(np.float32(np.arange(3)[:, None, None] == truth), {"class": names}, ("class", "y", "x"))
    legend = {"classes": [{"name": name, "value": names.index(name)} for name in sorted(names)]}
    weights = seamline.learn([seamline.Scene(features, truth)], legend=legend, max_rounds=20)
    beliefs = seamline.marginals(features, weights=weights).probabilities
    assert (beliefs.sel({"class": names}).values.argmax(0) == truth).all()

    for labels in (2, 3):
        nameless = seamline.learn([seamline.Scene(features, truth % labels)], labels=labels, max_rounds=3)
        beliefs = seamline.marginals(features, weights=nameless).probabilities
        assert len(beliefs) == labels and "class" not in beliefs.coords
    assert list(seamline.marginals(features[:1], trust_input=True, **READ).probabilities["class"]) == ["not water", "water"]


@pytest.mark.parametrize("is_consolidated", [False, True])
def test_a_dataset_of_numbered_bands_gives_the_answer_of_its_file(logits, tmp_path, is_consolidated):
    """N55. xarray lists Band10 before Band2."""
    bands, path = np.concatenate([logits, logits[:, ::-1]]), tmp_path / "bands.zarr"
    dataset = xarray.Dataset({f"Band{number}": (("y", "x"), band) for number, band in enumerate(bands, 1)})
    dataset.to_zarr(path, zarr_format=2, consolidated=is_consolidated)
    opened, expected = xarray.open_zarr(path, consolidated=is_consolidated), seamline.label(path, **READ).digest
    if not is_consolidated:
        # Its order is arbitrary, and so cannot be told from a chosen one.
        with pytest.raises(seamline.BadInput, match="give their store's path"):
            seamline.label(opened[sorted(opened, reverse=True)], **READ)
        assert seamline.label(opened[sorted(opened)], **READ).digest == expected
        for given in (opened, opened * 1):
            with contextlib.suppress(seamline.BadInput):
                assert seamline.label(given, **READ).digest == expected
        opened = opened[list(dataset)]
    assert seamline.label(opened, **READ).digest == seamline.label(opened * 1, **READ).digest == expected


def test_named_variables_take_their_order_from_a_legend_and_never_from_a_store(logits, tmp_path):
    """N55."""
    names = list("fbdace")
    xarray.DataArray(logits, {"class": names}, ("class", "y", "x")).to_dataset("class").to_zarr(tmp_path / "a.zarr", zarr_format=2)
    opened, legend = xarray.open_zarr(tmp_path / "a.zarr"), {"classes": [{"name": name} for name in names]}
    assert seamline.label(opened, legend=legend, **READ).digest == seamline.label(logits, **READ).digest
    with pytest.raises(seamline.BadInput, match="keeps no order"):
        seamline.label(opened, **READ)
    assert seamline.label(opened[names].to_dataarray("class"), **READ).digest == seamline.label(logits, **READ).digest


@pytest.mark.parametrize("prefix", ["Band", "band_"])
def test_numbered_bands_in_a_chosen_order_are_not_put_back(logits, prefix):
    """N73."""
    dataset = xarray.Dataset({f"{prefix}{number}": (("y", "x"), band) for number, band in enumerate(logits, 1)})
    chosen = dataset[list(dataset)[::-1]]
    for given in (chosen, chosen.chunk()):
        with pytest.raises(seamline.BadInput, match="out of the order of their numbers"):
            seamline.label(given, **READ)
    assert seamline.label(dataset, **READ).digest == seamline.label(logits, **READ).digest
    assert seamline.label(chosen.to_dataarray("band"), **READ).digest == seamline.label(logits[::-1], **READ).digest


def test_nor_are_those_that_were_chosen_from_a_store(logits, tmp_path):
    """N73."""
    xarray.Dataset({f"Band{number}": (("y", "x"), band) for number, band in enumerate(logits, 1)}).to_zarr(tmp_path / "a.zarr")
    chosen = xarray.open_zarr(tmp_path / "a.zarr")[[f"Band{number}" for number in range(len(logits), 0, -1)]]
    try:
        found = seamline.label(chosen, **READ).digest
    except seamline.BadInput:
        return
    assert found == seamline.label(logits[::-1], **READ).digest


@pytest.mark.parametrize("names", ["fbdace", "bacdez"])
def test_a_legend_never_gives_a_class_the_name_of_another(logits, names):
    """N74."""
    array = xarray.DataArray(logits, {"class": list(names)}, ("class", "y", "x"))
    legend_of = lambda names: {"classes": [{"name": name} for name in names]}
    for given in (array, array.chunk(), array.transpose("y", "x", "class"), array.to_dataset(name="scores")):
        with pytest.raises(seamline.BadInput, match="but the legend has"):
            seamline.label(given, legend=legend_of("abcdef"), **READ)
    for fitting in (names, "ABCDEF"):
        assert seamline.label(array, legend=legend_of(fitting), **READ).digest == seamline.label(logits, **READ).digest


def test_a_dataset_has_the_scores_in_one_variable_or_one_for_each_class(logits):
    array = xarray.DataArray(logits, {"class": list("abcdef")}, ("class", "y", "x"))
    for dataset in (array.to_dataset(name="scores"), array.to_dataset("class")):
        assert seamline.label(dataset, **READ).digest == seamline.label(logits, **READ).digest
    assert list(seamline.marginals(array, **READ).probabilities["class"]) == list("abcdef")


def test_keywords_may_be_numpy_scalars_and_a_legend_a_dict(logits, tmp_path):
    legend = {"classes": [{"name": name, "color": "#102030"} for name in "abcdef"]}
    keywords = dict(scores="logits", smoothing=np.array(1.5), tile=np.int64(48), tighten=np.False_, legend=legend)
    assert seamline.label(logits, tmp_path / "labels.tif", **keywords).digest == seamline.label(logits, **READ).digest
    with rasterio.open(tmp_path / "labels.tif") as written:
        assert written.colormap(1)[5] == (16, 32, 48, 255)
        assert (seamline.label(logits, tmp_path / "labels.npy", **keywords).labels == written.read(1)).all()


def test_an_xarray_keeps_its_place_on_earth(logits, tmp_path):
    whole = rasters.as_xarray(logits).logits
    for array, transform in [(whole, rasters.TRANSFORM), (whole[:, 4:], rasters.TRANSFORM @ rasterio.Affine.translation(0, 4))]:
        assert seamline.label(array, **READ).labels.rio.crs == rasters.UTM
        seamline.label(array, tmp_path / "labels.tif", overwrite=True, **READ)
        with rasterio.open(tmp_path / "labels.tif") as labels:
            assert labels.crs == rasters.UTM and labels.transform.almost_equals(transform, 1e-8)
    with pytest.raises(seamline.BadInput, match="different grid"):
        seamline.label(whole[:, 4:], guide=whole[:, :-4], **READ)


def test_what_lies_under_a_mask_is_never_learned_from(logits):
    with pytest.raises(seamline.BadInput, match="masked"):
        seamline.learn([seamline.Scene(np.ma.masked_greater(logits, 3), logits.argmax(0))], labels=6)


def test_pixels_without_data_stay_so(logits):
    is_hole = np.zeros(logits.shape, bool)
    is_hole[:, 40:60, 30:70] = True
    with_nan = seamline.label(np.where(is_hole, np.nan, logits), **READ)
    assert ((with_nan.labels == 255) == is_hole[0]).all()
    declared = xarray.DataArray(np.where(is_hole, -99, logits), attrs={"_FillValue": -99})
    for array in (np.ma.array(logits, mask=is_hole), declared):
        assert seamline.label(array, **READ).digest == with_nan.digest


def test_a_guide_and_pins_may_be_arrays(logits, expected, tmp_path):
    guide = np.random.default_rng(3).integers(0, 255, (3, *logits.shape[1:]), np.uint8)
    pins = np.full(logits.shape[1:], 255, np.uint8)
    pins[10:14, 20:90] = 5
    files = [write_tiff(tmp_path / f"{i}.tif", array) for i, array in enumerate((logits, guide, pins[None]))]
    result = seamline.label(logits, guide=guide, pins=pins, **READ)
    assert_same(result, jobs.label(files[0], *FLAGS, "--guide", files[1], "--pins", files[2]))
    assert (result.labels[10:14, 20:90] == 5).all() and result.digest != expected.done["digest"]


def test_a_grid_is_a_model_folder(tmp_path):
    draw = np.random.default_rng(5).integers
    scores, right, penalty = draw(-99, 99, (4, 30, 41), np.int16), draw(0, 9, (30, 40), np.int16), draw(0, 9, (4, 4), np.int16)
    arrays = dict(scores=np.moveaxis(scores, 0, 2), right=right, down=np.full((29, 41), 4, np.int16), penalty=penalty)
    for name, array in arrays.items():
        np.save(tmp_path / f"{name}.npy", array)
    assert_same(seamline.label(seamline.Grid(scores, right, 4, penalty), tolerance=0.1), jobs.label(tmp_path, "--tolerance", 0.1))


def test_a_graph_from_arrays_against_every_labeling():
    draw = np.random.default_rng(8).normal
    scores, triple = draw(size=(7, 3)), draw(size=(3, 3, 3))
    scores[0, scores[0].argmax()] = -np.inf
    graph = seamline.Graph(scores).add_tables([[0, 1, 2]], triple).add_potts([[2, 3], [3, 4]], [0.5, 2.0])
    graph.add_robust([[4, 5, 6]], cost=0.75, cap=1.0)

    def score(x):
        robust = min(1.0, 0.75 * (3 - np.bincount(x[4:]).max()))
        return scores[range(7), x].sum() + triple[x[:3]] - 0.5 * (x[2] != x[3]) - 2.0 * (x[3] != x[4]) - robust

    best = max(itertools.product(range(3), repeat=7), key=score)
    result = seamline.label(graph, tolerance=1e-5, tile=3)
    assert tuple(result.labels) == best and result.score == pytest.approx(score(best)) and result.bound >= result.score
    assert seamline.marginals(graph).probabilities.shape == (7, 3)


@pytest.mark.filterwarnings("ignore::seamline.NotConverged")
def test_weights_learned_from_arrays_label_an_array(logits, expected, tmp_path):
    scenes = [seamline.Scene(logits[:, :, part], expected.labels[:, part]) for part in (slice(0, 50), slice(50, 90))]
    weights = seamline.learn(scenes, labels=6, max_rounds=40)
    result = seamline.label(logits, weights=weights)
    assert (result.labels == expected.labels)[:, 90:].mean() > 0.9
    weights.save(tmp_path / "weights.json")
    assert_same(result, jobs.label(write_tiff(tmp_path / "features.tif", logits), "--weights", tmp_path / "weights.json"))


@pytest.mark.parametrize(
    ("model", "keywords", "said"),
    [
        (np.zeros((3, 4, 5)), {"smoothing": 1}, 'the model array .* scores="logits"'),
        (np.zeros((4, 5)), READ, "classes or bands, y, x"),
        (np.zeros((3, 0, 5)), READ, "0 rows"),
        (np.zeros((3, 4, 5), complex), READ, "real numbers"),
        (np.zeros((3, 4, 5)), READ | {"guide": np.zeros((5, 4))}, "different grid"),
        (np.zeros((3, 4, 5)), READ | {"smoothness": 1}, "smoothness=.*did you mean smoothing="),
        (np.zeros((3, 4, 5)), READ | {"dry_run": True}, "Client.estimate"),
        (seamline.Graph([[1, 0]]).add_potts([[0, 5]], 1), {}, "^model/.* names variable 5"),
        ([], READ, "empty"),
        ({"a": 1}, READ, "dict"),
        ("no-such-folder", {}, "no-such-folder"),
    ],
)
def test_bad_input_is_a_value_error_that_speaks_of_keywords(model, keywords, said):
    with pytest.raises(seamline.BadInput, match=said) as raised:
        seamline.label(model, **keywords)
    assert isinstance(raised.value, ValueError) and "--" not in str(raised.value).replace("rio warp --like", "")

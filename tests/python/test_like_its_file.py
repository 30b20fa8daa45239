"""An xarray's map lies where its file's does, and has the same names. Settings and nodata count as they do for the program."""
import numpy as np
import pytest
import rasterio
import rioxarray  # noqa: F401
import xarray

import rasters
import seamline
import stores

READ = dict(scores="logits", smoothing=1.0, threads=1)
VALUES = 5 * np.random.default_rng(0).normal(size=(3, 200, 30)).astype("f4")
LATITUDES, LONGITUDES = np.linspace(50, 40, 200), 10 + np.arange(30) / 100
MERCATOR = np.degrees(np.arctan(np.sinh(np.linspace(*np.arcsinh(np.tan(np.radians([50, 40]))), 200))))
WKT = rasterio.CRS.from_epsg(4326).to_wkt()

pytestmark = pytest.mark.filterwarnings("ignore")


def array_of(attrs=None, **coords):
    return xarray.DataArray(VALUES, coords, ("band", "y", "x"), "scores", attrs)


def assert_like_its_file(value, folder):
    """In memory and lazy. Gives the file's result."""
    value.to_zarr(folder / "in.zarr")
    expected = seamline.label(folder / "in.zarr", folder / "file.tif", **READ)
    for given in (value, value.chunk()):
        found = seamline.label(given, folder / "array.tif", **READ)
        assert found.crs == expected.crs and found.geotransform == pytest.approx(expected.geotransform, abs=1e-9)
    return expected


@pytest.mark.parametrize("coords, is_even", [
    (dict(y=MERCATOR, x=LONGITUDES), False),
    (dict(y=LATITUDES, x=np.linspace(1, 1.2, 30) ** 3), False),
    (dict(y=LATITUDES, x=LONGITUDES), True),
    (dict(y=LATITUDES.round(2), x=LONGITUDES), True),
    (dict(y=(4e6 - 0.3 * np.arange(200)).astype("f4"), x=LONGITUDES), True),
])
def test_only_even_coordinates_give_a_transform(coords, is_even, tmp_path):
    """N62."""
    assert (assert_like_its_file(array_of(**coords), tmp_path).geotransform is not None) == is_even


def test_the_coordinates_of_one_axis_mend_a_stale_transform(tmp_path):
    """N62."""
    array = array_of(y=LATITUDES, x=LONGITUDES).rio.write_crs(4326).rio.write_transform().drop_vars("x")
    assert assert_like_its_file(array[:, 50:], tmp_path).geotransform[3] < 48


@pytest.mark.parametrize("holder", ["array", "variable", "dataset"])
@pytest.mark.parametrize("attrs", [{"crs": "EPSG:4326"}, {"proj:code": "EPSG:4326"}, {"crs_wkt": WKT}, {"proj:epsg": 4326}, {"_CRS": {"wkt": WKT}}], ids=lambda it: next(iter(it)))
def test_a_georeference_among_the_attributes_counts(attrs, holder, tmp_path):
    """N63."""
    attrs = attrs | {"proj:transform": [0.5, 0, 10, 0, -0.25, 50]}
    value = {"array": array_of(attrs), "variable": array_of(attrs).to_dataset(), "dataset": array_of().to_dataset().assign_attrs(attrs)}[holder]
    expected = assert_like_its_file(value, tmp_path)
    assert expected.crs and expected.geotransform == (10, 0.5, 0, 50, 0, -0.25)


def test_the_grid_mapping_overrules_a_stale_crs(tmp_path):
    """N63."""
    array = array_of(y=LATITUDES, x=LONGITUDES).rio.write_crs(4326).assign_attrs(crs="EPSG:3857", transform="log")
    assert rasterio.CRS.from_user_input(assert_like_its_file(array, tmp_path).crs).to_epsg() == 4326


@pytest.mark.parametrize("form", ["array", "lazy", "dataset", "rasterio"])
def test_the_names_of_the_classes_reach_the_map(form, tmp_path):
    """N64."""
    names = ("water", "forest", "town")
    array = array_of(band=list(names), y=LATITUDES, x=LONGITUDES)
    with rasterio.open(rasters.write(tmp_path / "in.tif", VALUES), "r+") as file:
        file.descriptions = names
    with rasterio.open(tmp_path / "in.tif") as file:
        given = {"array": array, "lazy": array.chunk(), "dataset": array.to_dataset("band"), "rasterio": file}[form]
        seamline.marginals(given, tmp_path / "map.tif", **READ)
    with rasterio.open(tmp_path / "map.tif") as found:
        assert found.descriptions == names


def test_a_lazy_xarray_of_two_dimensions_is_one_band():
    """N65."""
    array = array_of(band=list("abc"), y=LATITUDES, x=LONGITUDES).rename(band="class")
    for call in (seamline.label, seamline.marginals):
        expected = call(array[:1], **READ)._held()
        for given in (array[0], array[:1]):
            found = call(given.chunk(), **READ)._held()
            assert found.dims == expected.dims and (found.values == expected.values).all() and (found.y == array.y).all()


@pytest.mark.parametrize("form", [".tif", ".zarr", "array"])
def test_the_least_double_is_nodata_in_any_band(form, tmp_path):
    """F86. Minus infinity, which it rounds to as a float32, stays a score."""
    least, values = np.finfo("f8").min, VALUES.astype("f8")
    values[0, :10], values[1, 10:20] = least, -np.inf
    given = xarray.DataArray(values, None, ("band", "y", "x"), "scores", {"nodata": least})
    if form == ".tif":
        given = rasters.write(tmp_path / "in.tif", values, nodata=least)
    elif form == ".zarr":
        given.to_zarr(given := tmp_path / "in.zarr")
    is_hole = np.asarray(seamline.label(given, **READ).labels) == 255
    assert is_hole[:10].all() and not is_hole[10:].any()


@pytest.mark.parametrize("how", ["environment", "profile"])
def test_each_call_goes_to_the_store_that_is_set_then(how, tmp_path, monkeypatch):
    """F85."""
    for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT", "AWS_S3_ENDPOINT", "AWS_PROFILE"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    for number, values in enumerate((VALUES, -VALUES)):
        (tmp_path / str(number)).mkdir()
        rasters.write(tmp_path / f"{number}.tif", values)
    with stores.strict_s3(how, tmp_path / "0") as first, stores.strict_s3(how, tmp_path / "1") as second:
        for number, store in enumerate((first, second)):
            store.client.put_object(Bucket=how, Key="in.tif", Body=(tmp_path / f"{number}.tif").read_bytes())
            settings = store.env()
            if how == "profile":
                (tmp_path / "config").write_text(f"[default]\nendpoint_url = {settings.pop('AWS_ENDPOINT_URL')}\n")
            for name, value in settings.items():
                monkeypatch.setenv(name, value)
            assert seamline.label(f"{store.url}/in.tif", **READ).digest == seamline.label(tmp_path / f"{number}.tif", **READ).digest


@pytest.mark.parametrize("order", [("wfu", "uwf"), ("", "wfu", "fwu"), ("wfu", "wfx")])
def test_a_mosaic_whose_files_have_other_bands_is_refused(order, tmp_path):
    """F87."""
    def write(order):
        for number, names in enumerate(order):
            with rasterio.open(rasters.write(tmp_path / f"{number}.tif", VALUES), "r+") as file:
                file.descriptions = tuple(names) or (None,) * 3

    write(order)
    with pytest.raises(seamline.BadInput, match="its bands are"):
        seamline.label(tmp_path / "*.tif", **READ)
    write([*order[:-1], order[-2]])
    seamline.label(tmp_path / "*.tif", **READ)


@pytest.mark.parametrize("places", [(".", "old"), (".", "pairs"), ("new", "pairs")])
def test_no_scene_is_left_out_in_silence(places, tmp_path):
    """N66."""
    annotations = VALUES.argmax(0).astype("u1")
    for place in places:
        if place == "pairs":
            for folder, values in (("images", VALUES), ("masks", annotations[None])):
                (tmp_path / folder).mkdir()
                rasters.write(tmp_path / folder / "a.tif", values)
        else:
            seamline.Scene(VALUES, annotations).save(tmp_path / place)
    with pytest.raises(seamline.BadInput, match="it is a scene, and cannot be read along with"):
        seamline.learn(tmp_path, labels=3, max_rounds=2)

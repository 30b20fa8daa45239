"""An xarray's map lies where its file's does, and has the same names. Settings and nodata count as they do for the program."""
import sys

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
    assert assert_like_its_file(array[:, 50:].assign_attrs({"proj:shape": [150, 30]}), tmp_path).geotransform[3] < 48


@pytest.mark.parametrize("holder", ["array", "variable", "dataset"])
@pytest.mark.parametrize("attrs", [{"crs": "EPSG:4326"}, {"proj:code": "EPSG:4326"}, {"crs_wkt": WKT}, {"proj:epsg": 4326}, {"_CRS": {"wkt": WKT}}], ids=lambda it: next(iter(it)))
def test_a_georeference_among_the_attributes_counts(attrs, holder, tmp_path):
    """N63."""
    attrs = attrs | {"proj:transform": [0.5, 0, 10, 0, -0.25, 50], "proj:shape": [200, 30]}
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


@pytest.mark.parametrize("order", [("wfu", "uwf"), ("", "wfu", "fwu"), ("wfu", "fux"), ("xyz", "wfu", "fwu")])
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


def named(path, names):
    path.parent.mkdir(parents=True, exist_ok=True)
    with rasterio.open(rasters.write(path, VALUES), "r+") as file:
        file.descriptions = tuple(names) or (None,) * 3
    return path


def test_a_mosaic_whose_files_have_names_of_their_own_is_read(tmp_path):
    """F100."""
    for date in ("t1", "t2"):
        named(tmp_path / f"{date}.tif", [f"{date}_B{band}" for band in (2, 3, 4)])
    assert seamline.label(tmp_path / "*.tif", **READ).digest == seamline.label(tmp_path / "t2.tif", **READ).digest


@pytest.mark.parametrize("form", ["files", "xarrays"])
def test_weights_are_not_learned_from_or_used_on_bands_in_another_order(form, tmp_path):
    """N68."""
    annotations = VALUES.argmax(0).astype("u1")

    def image(names):
        return named(tmp_path / f"_{names}.tif", names) if form == "files" else array_of(**(dict(band=list(names)) if names else {}))

    def scenes(*orders):
        if form == "xarrays":
            return [seamline.Scene(image(names), annotations) for names in orders]
        folder = tmp_path / "-".join(orders)
        for number, names in enumerate(orders):
            named(folder / str(number) / "features.tif", names)
            rasters.write(folder / str(number) / "annotations.tif", annotations[None])
        return folder

    options = dict(labels=3, max_rounds=2, threads=1)
    with pytest.raises(seamline.BadInput, match="its bands are"):
        seamline.learn(scenes("xyz", "", "abc", "bca"), **options)
    with pytest.raises(seamline.BadInput, match="its bands are"):
        seamline.learn(scenes("abc"), validate=scenes("bca"), **options)
    weights = seamline.learn(scenes("xyz", "", "abc"), **options).weights
    for call in (seamline.label, seamline.marginals):
        with pytest.raises(seamline.BadInput, match='"b" is band 2 of the scenes'):
            call(image("bca"), weights=weights, threads=1)
    digests = {seamline.label(image(names), weights=weights, threads=1).digest for names in ("abc", "", "pqr")}
    del weights["made_from"]
    assert digests == {seamline.label(image("bca"), weights=weights, threads=1).digest}


def test_nor_with_a_guide_whose_bands_are_in_another_order():
    """N68. A guide's order has nothing to do with that of the features."""
    features, options = array_of(band=list("abc")), dict(labels=3, max_rounds=2, threads=1)
    guides = [array_of(band=list(names)) for names in ("cba", "abc")]
    scenes = [seamline.Scene(features, VALUES.argmax(0).astype("u1"), guide) for guide in guides]
    with pytest.raises(seamline.BadInput, match="its bands are"):
        seamline.learn(scenes, **options)
    weights = seamline.learn(scenes[:1], **options)
    seamline.label(features, guide=guides[0], weights=weights, threads=1)
    with pytest.raises(seamline.BadInput, match="its bands are"):
        seamline.label(features, guide=guides[1], weights=weights, threads=1)


@pytest.mark.parametrize("layout, beside", [(("images/a", "masks/a"), "other"), (("a/features", "a/annotations"), "lost+found")])
def test_a_folder_that_cannot_be_read_may_lie_beside_the_scenes(layout, beside, tmp_path):
    """N70. Not even root can open a link to itself."""
    for name, values in zip(layout, (VALUES, VALUES.argmax(0).astype("u1")[None])):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        rasters.write(tmp_path / f"{name}.tif", values)
    (tmp_path / beside).mkdir()
    (tmp_path / beside / "annotations.npy").symlink_to("annotations.npy")
    seamline.learn(tmp_path, labels=3, max_rounds=2, threads=1)


@pytest.mark.parametrize("library", ["pyproj", "rasterio"])
@pytest.mark.parametrize("code, text", [
    *((code, rasterio.CRS.from_epsg(code).to_proj4()) for code in (32633, 3857, 27700, 4326)),
    (32633, "urn:ogc:def:crs:EPSG::32633"), (32633, "32633"), (4326, "WGS84"), (4326, "OGC:CRS84"),
])
def test_any_spelling_of_a_crs_is_compared_with_a_files(code, text, library, tmp_path, monkeypatch):
    """N69."""
    if library == "rasterio":
        monkeypatch.setitem(sys.modules, "pyproj", None)
    for name, crs in (("same", code), ("other", 32634)):
        with rasterio.open(rasters.write(tmp_path / f"{name}.tif", VALUES), "r+") as file:
            file.crs = rasterio.CRS.from_epsg(crs)
    assert seamline.label(array_of({"crs": text}), guide=tmp_path / "same.tif", **READ).crs
    with pytest.raises(seamline.BadInput, match="its CRS is"):
        seamline.label(array_of({"crs": text}), guide=tmp_path / "other.tif", **READ)


@pytest.mark.parametrize("attrs", [
    {"transform": [0.5, 0, 10, 0, -0.25, 50]},
    {"transform": [10, 0.5, 0, 50, 0, -0.25]},
    {"proj:transform": [0.5, 0, 10, 0, -0.25, 50], "proj:shape": [200, 30]},
])
def test_a_slice_without_coordinates_gets_no_stale_transform(attrs):
    """N69."""
    assert seamline.label(array_of(attrs)[:, 50:], **READ).geotransform is None


def test_an_array_with_only_cfs_parameters_is_labeled(monkeypatch, caplog):
    """N69."""
    parameters = dict(grid_mapping_name="latitude_longitude", semi_major_axis=6371000.0, inverse_flattening=0.0)
    array = array_of({"grid_mapping": "crs"}, y=LATITUDES, x=LONGITUDES, crs=((), 0, parameters))
    assert "6371000" in seamline.label(array, **READ).crs
    monkeypatch.setitem(sys.modules, "pyproj", None)
    assert seamline.label(array, **READ).crs is None and "the map gets no CRS" in caplog.text


@pytest.mark.parametrize("kind", ["SimpleSource", "ComplexSource"])
@pytest.mark.parametrize("is_stack", [False, True])
def test_the_least_double_is_nodata_if_only_a_vrt_says_so(kind, is_stack, tmp_path):
    """F102."""
    least, values, bands = float(np.finfo("f8").min), VALUES.astype("f8"), ""
    values[0, :10], values[1, 10:20] = least, -np.inf
    for band in range(3):
        file = rasters.write(tmp_path / f"{band * is_stack}.tif", values[band, None] if is_stack else values)
        source = f"<SourceFilename>{file}</SourceFilename><SourceBand>{1 if is_stack else band + 1}</SourceBand>"
        source += f"<NODATA>{least}</NODATA>" * (kind == "ComplexSource")
        bands += f'<VRTRasterBand dataType="Float64" band="{band + 1}"><NoDataValue>{least}</NoDataValue><{kind}>{source}</{kind}></VRTRasterBand>'
    (tmp_path / "in.vrt").write_text(f'<VRTDataset rasterXSize="30" rasterYSize="200">{bands}</VRTDataset>')
    is_hole = np.asarray(seamline.label(tmp_path / "in.vrt", **READ).labels) == 255
    assert is_hole[:10].all() and not is_hole[10:].any()


@pytest.mark.parametrize("ending", ["tif", "zarr"])
def test_a_call_to_another_bucket_leaves_a_running_job_at_its_store(ending, tmp_path, monkeypatch):
    """F101."""
    for name in ("AWS_ENDPOINT_URL", "AWS_ENDPOINT", "AWS_S3_ENDPOINT", "AWS_PROFILE"):
        monkeypatch.delenv(name, raising=False)
    values, others = np.random.default_rng(0).normal(size=(4, 600, 600)).astype("f4"), []

    def go_to(store):
        for name, value in store.env().items():
            monkeypatch.setenv(name, value)

    def call_the_other(event):
        if event["event"] == "round" and not others:
            go_to(second)
            others.append(seamline.label(VALUES[:, :20], f"{second.url}/small.tif", **READ))

    for number in "01":
        (tmp_path / number).mkdir()
    with stores.strict_s3("first", tmp_path / "0") as first, stores.strict_s3("second", tmp_path / "1") as second:
        go_to(first)
        seamline.label(values, f"{first.url}/map.{ending}", tile=32, tolerance=0, max_rounds=15, progress=call_the_other, **READ)
        assert {"map.tif", "map.zarr/.zgroup"} & set(first.keys()) and "small.tif" in second.keys()

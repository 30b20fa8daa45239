"""A Zarr store means what it means to xarray and by CF's conventions, or else it is refused."""

import numcodecs
import numpy as np
import pytest
import rasterio
import xarray
from rasterio.transform import Affine
from zarr.codecs import numcodecs as filters_of_version_3

from chips import (
    HOLES,
    LOGITS,
    PROBABILITIES,
    TRANSFORM,
    TRUTH,
    UTM,
    WITH_HOLES,
    X,
    Y,
    array,
    bare_zarr,
    label,
    moved,
    refusal,
    store,
)

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.parametrize("version", [2, 3])]

AFFINE = list(TRANSFORM)[:6]


@pytest.mark.parametrize("path", ["child", "child/scores"])
def test_a_group_inherits_the_coordinates_of_its_parent(tmp_path, version, path):
    crop = array().rio.write_crs(UTM).rio.write_transform(TRANSFORM)[:, 16:, 24:].to_dataset()
    tree = xarray.DataTree.from_dict({"/": xarray.Dataset(coords=crop.coords), "child": crop})
    found = label(tmp_path, store(tmp_path / "a.zarr", tree, zarr_format=version) / path)
    assert found.shows(TRUTH[16:, 24:]) and (found.crs, found.transform) == (UTM, moved(16, 24))


@pytest.mark.parametrize(
    "cut, wanted",
    [
        (lambda it: it, TRANSFORM),
        (lambda it: it[:, 16:, 24:], moved(16, 24)),
        (lambda it: it.sortby("y"), moved(40, 0) @ Affine.scale(1, -1)),
    ],
    ids=["whole", "a slice", "south up"],
)
def test_coordinates_of_pixel_corners_do_not_shift_the_map(tmp_path, version, cut, wanted):
    """stackstac's default: each coordinate is the pixel's top left corner, and the attribute is exact."""
    data = array(crs=UTM, transform=list(TRANSFORM)).assign_coords(y=Y + 5, x=X - 5)
    assert label(tmp_path, store(tmp_path / "a.zarr", cut(data), zarr_format=version)).transform == wanted


def test_the_centres_of_coarser_pixels_are_not_taken_for_corners(tmp_path, version):
    data = array(crs=UTM, transform=AFFINE).coarsen(x=2, y=2).mean(keep_attrs=True)
    assert label(tmp_path, store(tmp_path / "a.zarr", data, zarr_format=version)).transform == TRANSFORM @ Affine.scale(
        2
    )


@pytest.mark.parametrize("name", ["proj:projjson", "_CRS"])
def test_a_crs_in_projjson_reaches_the_map_or_is_refused(tmp_path, version, name):
    def stating(crs, path):
        crs = rasterio.CRS.from_user_input(crs).to_dict(projjson=True)
        attributes = {name: {"projjson": crs} if name == "_CRS" else crs, "spatial:transform": AFFINE}
        return bare_zarr(tmp_path / path, attributes=attributes, zarr_format=version)

    assert label(tmp_path, stating(UTM, "a.zarr"))[1:] == (UTM, TRANSFORM)
    assert "without a code" in refusal(tmp_path, stating("+proj=laea +lat_0=12 +lon_0=15", "b.zarr"))


def test_a_transform_in_gdals_order_is_recognised(tmp_path, version):
    model = bare_zarr(tmp_path / "a.zarr", attributes={"transform": TRANSFORM.to_gdal()}, zarr_format=version)
    assert label(tmp_path, model).transform == TRANSFORM


@pytest.mark.parametrize("extent", [{"proj:shape": [40, 56]}, {"proj:bbox": [500_000, 3_999_600, 500_560, 4_000_000]}])
def test_a_slice_without_coordinates_is_not_placed_by_its_stale_transform(tmp_path, version, extent):
    whole = array(**{"proj:code": UTM, "proj:transform": AFFINE} | extent).drop_vars(["x", "y"])
    assert label(tmp_path, store(tmp_path / "a.zarr", whole, zarr_format=version)).transform == TRANSFORM
    assert "cut from" in refusal(tmp_path, store(tmp_path / "b.zarr", whole[:, 16:, 24:], zarr_format=version))


@pytest.mark.parametrize("cut", [np.s_[:, 16:, 24:], np.s_[:, 16:], np.s_[:, ::2, ::2]])
def test_a_slice_of_coordinates_that_only_count_is_not_placed_by_them(tmp_path, version, cut):
    whole = array(crs=UTM, transform=AFFINE).assign_coords(y=range(40), x=range(56))
    assert label(tmp_path, store(tmp_path / "a.zarr", whole, zarr_format=version)).transform == TRANSFORM
    assert "cut from" in refusal(tmp_path, store(tmp_path / "b.zarr", whole[cut], zarr_format=version))


@pytest.mark.parametrize("how", ["a gap", "out of order", "a swath", "rows"])
def test_uneven_coordinates_give_no_map_at_the_origin_of_their_crs(tmp_path, version, how):
    data = array().rio.write_crs(UTM)
    if how == "a swath":
        x, y = np.meshgrid(X, Y)
        data = data.drop_vars(["x", "y"]).assign_coords(lon=(("y", "x"), x + y**0.5), lat=(("y", "x"), y))
    elif how == "rows":
        data = data.isel(y=[0, 1, 2, 3, 39])
    else:
        data = data.isel(x=np.r_[:20, 30:56] if how == "a gap" else np.r_[30:56, :30])
    model = store(tmp_path / "a.zarr", data, zarr_format=version)
    assert "unevenly" in refusal(tmp_path, model)
    assert label(tmp_path, model, "--trust-input").crs is None


@pytest.mark.parametrize(
    "kind, total, flag, attributes",
    [
        ("uint8", 100, 254, {"valid_range": [0, 100]}),
        ("uint8", 100, 254, {"valid_max": 100, "scale_factor": 0.01}),
        ("uint8", 100, 254, {"valid_range": [0.0, 1.0], "scale_factor": 0.01}),
        ("int16", 10_000, -2, {"valid_min": 0, "missing_value": -1}),
        ("float32", 1, 9, {"valid_range": [0.0, 1.0]}),
    ],
)
def test_a_flag_outside_the_valid_range_is_a_hole(tmp_path, version, kind, total, flag, attributes):
    values = (total * PROBABILITIES).astype(kind)
    values[2, HOLES] = flag
    model = store(tmp_path / "a.zarr", array(values, **attributes), zarr_format=version)
    assert label(tmp_path, model, scores="probabilities").shows(WITH_HOLES)


def test_a_valid_range_that_arithmetic_has_left_behind_does_not_empty_the_map(tmp_path, version):
    model = store(tmp_path / "a.zarr", array(np.log(PROBABILITIES), valid_range=[0, 1]), zarr_format=version)
    assert "valid range" in refusal(tmp_path, model)


@pytest.mark.parametrize("nodata", [-9999, -32767, -3.4e38, 65535])
def test_a_nodata_value_that_half_floats_cannot_hold_still_makes_holes(tmp_path, version, nodata):
    values = np.float16(np.where(HOLES, nodata, LOGITS))
    model = bare_zarr(tmp_path / "a.zarr", values, attributes={"nodata": nodata}, zarr_format=version)
    assert label(tmp_path, model).shows(WITH_HOLES)


@pytest.mark.parametrize(
    "name, settings, nodata",
    [
        ("BitRound", {"keepbits": 7}, -9999),
        ("Quantize", {"digits": 2, "dtype": "<f4"}, -9999),
        ("FixedScaleOffset", {"offset": -2, "scale": 30, "dtype": "<f4", "astype": "|u1"}, -2),
        ("FixedScaleOffset", {"offset": 0, "scale": 16, "dtype": "<f4", "astype": "|i1"}, -8),
        ("FixedScaleOffset", {"offset": 0, "scale": 100, "dtype": "float32", "astype": "int16"}, -99),
    ],
)
def test_a_lossy_filter_is_undone(tmp_path, version, name, settings, nodata):
    codec = getattr(numcodecs if version == 2 else filters_of_version_3, name)(**settings)
    values = np.where(HOLES, np.float32(nodata), LOGITS)
    options = {"filters": [codec], "fill_value": nodata, "chunks": (5, 5, 56), "zarr_format": version}
    assert label(tmp_path, bare_zarr(tmp_path / "a.zarr", values, **options)).shows(WITH_HOLES)

"""Arrays as xarray's users come by them, in memory, lazy and stored.

A deceptive one must give the map that it means, or be refused as bad input. A sound one may not be refused.
"""

import numpy as np
import pytest

xarray, zarr = pytest.importorskip("xarray"), pytest.importorskip("zarr", minversion="3")
pytest.importorskip("rioxarray")

import rasterio  # noqa: E402

import seamline  # noqa: E402
from specimens import (  # noqa: E402
    CODES,
    COLLAR,
    HOLE,
    LOGITS,
    NAMES,
    PROBABILITIES,
    TRANSFORM,
    TRUTH,
    UTM,
    WITH_COLLAR,
    Specimen,
    X,
    Y,
    as_bytes,
    logits_of,
    refusal_by_the_library,
    refusal_by_the_program,
    softmax,
    write,
    write_legend,
)  # fmt: skip

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("in_a_new_folder")]
ARRAYS = []
EVERY_WAY, UNSTORED = ("memory", "lazy", "zarr 2", "zarr 3"), ("memory", "lazy")
DATES = np.array(["2021", "2022", "2023", "2024", "2025"], "datetime64[ns]")
CRS = rasterio.CRS.from_user_input(UTM)


def deceptive(*variants, ways=EVERY_WAY, is_sound=False):
    def note(make):
        for variant in variants or [()]:
            name = f"{make.__name__}{list(variant) or ''}"
            ARRAYS.extend(pytest.param(make, variant, way, is_sound, id=f"{name} {way}") for way in ways)

    return note


def sound(*variants, ways=EVERY_WAY):
    return deceptive(*variants, ways=ways, is_sound=True)


def bare(values=LOGITS, first="band", **attributes):
    return xarray.DataArray(values, {"y": Y, "x": X}, (first, "y", "x")[-values.ndim :], attrs=attributes)


def placed(values=LOGITS, first="band", **attributes):
    return bare(values, first, **attributes).rio.write_crs(UTM).rio.write_transform(TRANSFORM)


@deceptive(("band", "U"), ("class", "O"), ("band", "S"), ("landcover", "U"))
def named_classes_and_a_sorted_legend(axis, kind):
    array = placed(first=axis).assign_coords({axis: np.array(NAMES, kind)})
    return Specimen(array, labels=CODES[TRUTH], options={"legend": write_legend()})


@deceptive()
def a_files_named_bands_and_a_sorted_legend():
    array = xarray.open_dataarray(write("a.tif", LOGITS, NAMES), engine="rasterio")
    return Specimen(array, labels=CODES[TRUTH], options={"legend": write_legend()})


@deceptive()
def a_variable_for_each_class_and_a_sorted_legend():
    return Specimen(
        placed().assign_coords(band=NAMES).to_dataset("band"), labels=CODES[TRUTH], options={"legend": write_legend()}
    )


@deceptive(("class_{}",), ("{}",), ("p{}_mean",))
def twelve_numbered_variables(name):
    truth = (TRUTH + np.arange(128) // 16) % 12
    return Specimen(
        placed(logits_of(truth, 12)).assign_coords(band=list(map(name.format, range(12)))).to_dataset("band"),
        labels=truth,
    )


@deceptive(("where",), ("astype",), ways=["memory"])
def variables_from_a_store_after(step):
    placed().assign_coords(band=NAMES).to_dataset("band").to_zarr("source.zarr")
    stored = xarray.open_zarr("source.zarr", decode_coords="all").compute()
    return Specimen({"where": stored.where(stored > -99), "astype": stored.astype("float64")}[step])


@deceptive(("uint8", 100), ("uint8", 1), ("bool", 1), ("int64", 1), ("uint16", 1000))
def one_band_of_small_whole_numbers(kind, one):
    return Specimen(placed(np.round(one * PROBABILITIES[1]).astype(kind)), "probabilities", TRUTH == 1)


@deceptive((1,), (5,))
def probabilities_that_are_called_logits(bands):
    return Specimen(placed(np.float16(PROBABILITIES[:bands])), labels=None)


@deceptive()
def three_classes_and_alpha_from_a_file():
    bands = np.concatenate([as_bytes(softmax(logits_of(TRUTH % 3, 3))), np.full((1, *TRUTH.shape), 255)]) * ~COLLAR
    array = xarray.open_dataarray(
        write("a.tif", np.uint8(bands), photometric="RGB", alpha="YES"), engine="rasterio", mask_and_scale=False
    )
    return Specimen(array, "probabilities", np.where(COLLAR, HOLE, TRUTH % 3))


@deceptive(
    ("date", "dates"), ("band", "dates"), ("time", "none"), ("year", "years"), ("step", "spans"), ("Time", "years")
)
def a_time_series(axis, coordinate):
    values = {"dates": DATES, "years": np.arange(2021, 2026), "spans": DATES - DATES[0]}
    return Specimen(
        placed(first=axis).assign_coords({axis: values[coordinate]} if coordinate in values else {}), labels=None
    )


@deceptive()
def two_dates_of_five_classes():
    return Specimen(placed().expand_dims(time=DATES[:2]), labels=None)


@sound()
def one_date_that_was_selected():
    return Specimen(placed().expand_dims(time=DATES).isel(time=2))


@sound()
def one_band_of_a_single_date():
    return Specimen(placed(PROBABILITIES[1]).expand_dims(time=DATES[:1]), "probabilities", TRUTH == 1)


@sound(("crop",), ("every other",), ("south up",), ("mirrored",), ("classes last",), ("x first",), ("one row",))
def a_view_beside_its_stale_transform(view):
    array = placed()
    views = {
        "crop": array[:, 16:, 24:],
        "every other": array[:, 1::2, ::2],
        "south up": array.sortby("y"),
        "mirrored": array[..., ::-1],
    }
    views |= {
        "classes last": array.transpose("y", "x", "band"),
        "x first": array.transpose("band", "x", "y"),
        "one row": array[:, 40:41],
    }
    return Specimen(views[view])


@deceptive(("rolled",), ("gap",), ("overlap",))
def columns_that_are_not_evenly_spaced(how):
    return Specimen(
        placed().isel(x={"rolled": np.r_[64:128, :64], "gap": np.r_[:60, 61:128], "overlap": np.r_[:70, 60:128]}[how])
    )


@sound()
def degrees_in_single_precision():
    transform = rasterio.Affine(0.01, 0, 15, 0, -0.01, 45)
    coordinates = {"lat": np.float32(44.995 - 0.01 * np.arange(96)), "lon": np.float32(15.005 + 0.01 * np.arange(128))}
    array = xarray.DataArray(LOGITS, coordinates, ("band", "lat", "lon")).rio.write_crs(4326)
    return Specimen(array, transform=transform, crs="EPSG:4326")


@deceptive((0, 1), (16, 1))
def coordinates_of_corners_beside_the_transform_of_the_whole(first, step):
    array = bare(crs=UTM, transform=list(TRANSFORM), resolution=10).assign_coords(x=X - 5, y=Y + 5, epsg=32633)
    return Specimen(array[:, first::step, first::step])


@deceptive(("proj:wkt2",), ("proj:epsg",), ("proj:projjson",), ("crs",), ("crs_wkt",), ("_CRS",))
def a_crs_in_the_attribute(name):
    stated = {"proj:epsg": 32633, "proj:projjson": CRS.to_dict(projjson=True), "crs": "+init=epsg:32633"}
    stated["_CRS"] = {"url": "http://www.opengis.net/def/crs/EPSG/0/32633"}
    return Specimen(bare(**{name: stated.get(name, CRS.to_wkt(version="WKT2_2019"))}))


@deceptive(("proj",), ("spatial",))
def a_slice_without_coordinates_that_states_the_shape_of_the_whole(prefix):
    stated = {"proj:code": UTM, f"{prefix}:transform": list(TRANSFORM)[:6], f"{prefix}:shape": list(TRUTH.shape)}
    return Specimen(bare(**stated).drop_vars(["x", "y"])[:, 16:], labels=TRUTH[16:], transform=None, crs=None)


@deceptive(
    ("valid_min", -50), ("valid_range", [-50, 50]), ("missing_value", -99), ("nodata", -99), ("nodatavals", [-99] * 5)
)
def holes_that_are_marked_by(name, value):
    return Specimen(placed(np.where(COLLAR, np.float32(-99), LOGITS), **{name: value}), labels=WITH_COLLAR)


def packed():
    values = np.where(COLLAR, 251, as_bytes(PROBABILITIES, 100)).astype("uint8")
    return placed(values, scale_factor=0.01, valid_range=[0, 100])


@deceptive()
def flags_beyond_the_valid_range_of_packed_values():
    return Specimen(packed(), "probabilities", WITH_COLLAR)


@deceptive(ways=UNSTORED)
def flags_beyond_a_valid_range_that_xarray_has_unpacked():
    values = np.where(COLLAR, 32_000, 1000 * LOGITS).astype("int16")
    placed(values, scale_factor=0.001, valid_range=[-10_000, 10_000]).to_dataset(name="a").to_zarr("source.zarr")
    return Specimen(xarray.open_zarr("source.zarr", decode_coords="all").a, labels=WITH_COLLAR)


@deceptive()
def logarithms_that_have_kept_the_valid_range_of_their_probabilities():
    return Specimen(np.log(placed(PROBABILITIES, valid_range=[0.0, 1.0])))


@deceptive()
def unsigned_bytes_that_are_stored_as_signed():
    return Specimen(placed(as_bytes(PROBABILITIES).view("int8"), _Unsigned="true"), "probabilities")


@deceptive(
    ("_FillValue", "float16", -9999.0), ("missing_value", "float16", -9999.0), ("missing_value", "float32", -999.9)
)
def a_nodata_value_that_the_type_cannot_hold(name, kind, nodata):
    return Specimen(placed(np.where(COLLAR, nodata, LOGITS).astype(kind), **{name: nodata}), labels=WITH_COLLAR)


@deceptive()
def probabilities_whose_holes_were_filled_with_0():
    return Specimen(placed(PROBABILITIES).where(~COLLAR).fillna(0), "probabilities", WITH_COLLAR)


@deceptive(("to_dataarray",), ("concat",), ways=UNSTORED)
def variables_with_a_nodata_value_that_were_stacked_by(how):
    bands = {
        name: placed(np.int16(np.where(COLLAR, -9999, 10 * band)), nodata=-9999)
        for name, band in zip(NAMES, LOGITS, strict=True)
    }
    stack = (
        xarray.Dataset(bands).to_dataarray("band") if how == "to_dataarray" else xarray.concat(bands.values(), "band")
    )
    return Specimen(stack, labels=WITH_COLLAR)


@deceptive((255,), (100,), ways=UNSTORED)
def sure_bytes_that_were_masked_band_by_band(one):
    path = write("a.tif", as_bytes(softmax(2 * LOGITS) * ~COLLAR, one), nodata=0)
    return Specimen(xarray.open_dataarray(path, engine="rasterio")[:, 8:] / one, "probabilities", WITH_COLLAR)


@sound()
def a_band_that_lacks_some_pixels_which_the_others_have():
    values = PROBABILITIES.copy()
    values[2, COLLAR] = np.nan
    return Specimen(placed(values), "probabilities", WITH_COLLAR)


@deceptive((96, 128, 5), (64, 64, 2), (96, 128, 1), ways=["memory", "zarr 3"])
def unnamed_axes_with_the_classes_last(height, width, classes):
    truth = TRUTH[:height, :width] % max(classes, 2)
    values = np.moveaxis(logits_of(truth, max(classes, 2))[-classes:] - 2, 0, -1)
    return Specimen(values, labels=truth, transform=None, crs=None)


@sound((180, 128, 128), (180, 32, 32), (180, 128, 40), (5, 5, 5), (5, 96, 2), ways=["memory", "zarr 3"])
def unnamed_axes_of_a_small_chip(classes, height, width):
    truth = np.random.default_rng(6).integers(0, classes, (height, width))
    return Specimen(logits_of(truth, classes), labels=truth, transform=None, crs=None)


@pytest.mark.parametrize(("make", "variant", "way", "is_sound"), ARRAYS)
def test_an_array_gives_its_own_map_or_is_refused_for_a_cause(make, variant, way, is_sound, record_property):
    specimen = make(*variant)
    if way in UNSTORED:
        specimen.model = specimen.model.chunk(40) if way == "lazy" else specimen.model
        refusal = refusal_by_the_library(specimen)
    else:
        array, specimen.model = specimen.model, "a.zarr"
        if isinstance(array, np.ndarray):
            zarr.save_array("a.zarr", array)
        else:
            dataset = array if isinstance(array, xarray.Dataset) else array.to_dataset(name="scores")
            dataset.to_zarr("a.zarr", zarr_format=int(way[-1]))
        refusal = refusal_by_the_program(specimen)
    record_property("refusal", refusal)
    assert not (is_sound and refusal), refusal


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("path", ["a.zarr/survey/2027", "a.zarr/survey/2027/scores"])
def test_a_crop_whose_coordinates_are_two_groups_up_keeps_its_place(path, version, record_property):
    crop = placed()[:, 16:, 24:].to_dataset(name="scores")
    tree = xarray.DataTree.from_dict(
        {"/": xarray.Dataset(coords={"x": crop.x.data, "y": crop.y.data}), "/survey/2027": crop}
    )
    tree.to_zarr("a.zarr", zarr_format=version)
    record_property("refusal", refusal_by_the_program(Specimen(path)))


@pytest.mark.parametrize("consolidated", [True, False])
def test_the_map_of_variables_that_have_lost_every_trace_of_their_store_names_each_pixels_class(consolidated):
    placed().assign_coords(band=NAMES).to_dataset("band").to_zarr("source.zarr", consolidated=consolidated)
    loaded = xarray.open_zarr("source.zarr", decode_coords="all").compute().drop_encoding()
    typed = xarray.Dataset({name: loaded[name].copy() for name in loaded.data_vars}, attrs=loaded.attrs)
    assert typed.identical(loaded)

    def named(model, path):
        seamline.label(model, scores="logits", smoothing=0.5).save(path)
        with rasterio.open(path) as written:
            return np.array([written.tags()[f"CLASS_{code}"] for code in range(len(NAMES))])[written.read(1)]

    assert (named(loaded, "loaded.tif") == named(loaded[list(NAMES)], "meant.tif")).mean() > 0.999

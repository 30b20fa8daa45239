"""A map has the CRS, the place and the holes that GDAL or xarray find in its input, or else that input is refused."""
import struct

import numpy as np
import pytest
import rasterio
import rioxarray
import xarray
import zarr
from rasterio.crs import CRS
from rasterio.transform import Affine

import crs_sweep
import rasters
from rasters import LOGITS, TRANSFORM, UTM
from writers import BYTES, HOLES, SCORES, TRUTH, assert_as_gdal_or_refused, mask_file, run, translate, write_zarr

pytestmark = pytest.mark.filterwarnings("ignore")


def crs_of_result(model, out):
    """None if the job is refused."""
    process = run("label", model, *LOGITS, "-o", out)
    assert process.returncode in (0, 2), process.stderr
    return (rasterio.open(out).crs or CRS()) if process.returncode == 0 else None


@pytest.mark.parametrize("code", [32633, 4326, 4547, 4486, 2263, 4979, 8700, 27700, 2062, 5344, 22032])
def test_a_code_comes_through_every_format(code):
    """F6. Among them are zones of China and of Mexico, feet, three dimensions, a compound, and redefined datums. tools/crs_sweep.py tries all."""
    found = crs_sweep.outcomes(code)[1]
    assert "wrong" not in found.values() and found["zarr_with_a_code to .tif"] == "right", found


def test_a_compound_code_keeps_its_feet(tmp_path):
    """F6."""
    write_zarr(tmp_path / "a.zarr", SCORES, attributes={"proj:code": "EPSG:8700", "spatial:transform": list(TRANSFORM)[:6]})
    found = crs_of_result(tmp_path / "a.zarr", tmp_path / "map.tif")
    assert found is None or found.to_dict()["units"] == "ft"


@pytest.mark.parametrize("out", ["map.tif", "map.vrt", "map.zarr"])
def test_a_code_in_metres_with_a_unit_of_feet_stays_in_feet(out, tmp_path):
    """F6. Many American files have the code of a State Plane zone in metres, and a key that says feet. The .tif is the control."""
    path, key = rasters.write(tmp_path / "a.tif", SCORES, crs="EPSG:26946"), lambda unit: struct.pack("<4H", 3076, 0, 1, unit)
    path.write_bytes(path.read_bytes().replace(key(9001), key(9003)))
    assert rasterio.open(path).crs.linear_units == "US survey foot"
    found = crs_of_result(path, tmp_path / out)
    assert found is None or found.linear_units == "US survey foot"


LAEA = "+proj=laea +lat_0=12 +lon_0=15 +datum=WGS84"
NEW_CRS = {
    "another projection": (LAEA, "+proj=omerc +lat_0=4 +lonc=102 +alpha=323 +datum=WGS84"),
    "degrees": (LAEA, "+proj=longlat +ellps=intl"),
    "a datum shift": ("+proj=tmerc +lon_0=15 +ellps=intl", "+proj=tmerc +lon_0=15 +ellps=intl +towgs84=-87,-98,-121"),
}


@pytest.mark.parametrize("wrong, right", NEW_CRS.values(), ids=NEW_CRS)
def test_the_crs_that_a_vrt_gives_its_file_is_the_maps(wrong, right, tmp_path):
    """F21."""
    vrt = translate(rasters.write(tmp_path / "a.tif", SCORES, crs=wrong), f"a_srs={right}")
    found = crs_of_result(vrt, tmp_path / "map.tif")
    assert found is None or found.to_dict() == rasterio.open(vrt).crs.to_dict()


def test_a_first_file_without_a_crs_lets_no_two_crss_into_a_mosaic(tmp_path):
    """F21."""
    for i, crs in enumerate([None, "EPSG:32633", "EPSG:32634"]):
        rasters.write(tmp_path / f"part{i}.tif", SCORES, crs=crs, transform=TRANSFORM @ Affine.translation(100 * i, 0))
    assert run("label", tmp_path / "part*.tif", *LOGITS, "--dry-run").returncode == 2


def packed_coordinates(path):
    """As in the products of GOES, and much else that came from netCDF."""
    data = rasters.as_xarray(SCORES)
    data.x.encoding = {"dtype": "i2", "scale_factor": 0.3, "add_offset": float(data.x[0])}
    data.y.encoding = {"dtype": "i2", "scale_factor": -0.3, "add_offset": float(data.y[0])}
    data.to_zarr(path)
    return TRANSFORM


def rotated_and_sliced(path):
    turned = TRANSFORM @ Affine.rotation(20)
    whole = rioxarray.open_rasterio(rasters.write(path.with_suffix(".tif"), SCORES, transform=turned))
    whole.to_dataset(name="logits").isel(x=slice(30, None)).to_zarr(path)
    return turned @ Affine.translation(30, 0)


def rotated_with_plain_coordinates(path):
    """As rioxarray wrote them before it had `xc` and `yc`, and still reads them."""
    turned = TRANSFORM @ Affine.rotation(20)
    x, y = turned.c + turned.a * (np.arange(100) + 0.5), turned.f + turned.e * (np.arange(90) + 0.5)
    rasters.as_xarray(SCORES).assign_coords(x=x, y=y).rio.write_transform(turned).to_zarr(path)
    return turned


def float32_less_one_row(path):
    data = rasters.as_xarray(SCORES)
    data.assign_coords(x=data.x.astype("f4"), y=data.y.astype("f4")).isel(y=slice(1, None)).to_zarr(path)
    return TRANSFORM @ Affine.translation(0, 1)


def columns_left_out(path):
    rasters.as_xarray(SCORES).isel(x=np.r_[0:10, 20:80, 90:100]).to_zarr(path)
    return Affine.identity()


def columns_out_of_order(path):
    """As `xarray.concat` of tiles in the order of their names gives them."""
    rasters.as_xarray(SCORES).isel(x=np.r_[0:10, 30:50, 10:30, 50:100]).to_zarr(path)
    return Affine.identity()


@pytest.mark.parametrize("make", [packed_coordinates, rotated_and_sliced, rotated_with_plain_coordinates, float32_less_one_row, columns_left_out, columns_out_of_order])
def test_a_zarrs_map_lies_in_the_right_place_or_in_none(make, tmp_path):
    """F23."""
    expected = make(tmp_path / "a.zarr")
    if crs_of_result(tmp_path / "a.zarr", tmp_path / "map.tif") is not None:
        found = rasterio.open(tmp_path / "map.tif").transform
        corners = [(0, 0), (60, 0), (0, 80)]
        pixels_off = max(np.hypot(*np.subtract(found @ it, expected @ it)) for it in corners) / 0.3
        assert found.is_identity or pixels_off < 0.5, f"it lies {pixels_off:.0f} pixels from its place"


@pytest.mark.parametrize("how", ["CF's parameters only", "CF's long form of grid_mapping"])
def test_a_zarrs_map_keeps_its_crs(how, tmp_path):
    """F23."""
    data = rasters.as_xarray(SCORES)
    if "parameters" in how:
        del data.spatial_ref.attrs["crs_wkt"], data.spatial_ref.attrs["spatial_ref"]
    else:
        data = data.rename(spatial_ref="crs")
        data.logits.encoding.pop("grid_mapping", None)
        data.logits.attrs["grid_mapping"] = "crs: x y"
    data.to_zarr(tmp_path / "a.zarr")
    found = crs_of_result(tmp_path / "a.zarr", tmp_path / "map.tif")
    assert found is None or found.to_dict() == UTM.to_dict()


def negative_pixel_scale(folder):
    path = rasters.write(folder / "a.tif", SCORES)
    path.write_bytes(path.read_bytes().replace(struct.pack("<3d", 0.3, 0.3, 0), struct.pack("<3d", 0.3, -0.3, 0)))
    return path


def no_pixel_scale_and_a_world_file(folder):
    path = rasters.write(folder / "a.tif", SCORES, tfw="yes")
    path.write_bytes(path.read_bytes().replace(struct.pack("<3d", 0.3, 0.3, 0), bytes(24)))
    return path


def mapinfo_tab(folder):
    points = '(500000,4100000) (0,0) Label "1",\n(500100,4100000) (100,0) Label "2",\n(500100,4099910) (100,90) Label "3"'
    crs = 'CoordSys Earth Projection 8, 104, "m", 15, 0, 0.9996, 500000, 0'
    (folder / "a.tab").write_text(f'!table\n!version 300\n\nDefinition Table\nFile "a.tif"\nType "RASTER"\n{points}\n{crs}\nUnits "m"\n')
    return rasters.write(folder / "a.tif", SCORES, crs=None, transform=None)


def nodata_values(folder):
    with rasterio.open(rasters.write(folder / "a.tif", np.uint8(BYTES[:3] * ~HOLES)), "r+") as raster:
        raster.update_tags(NODATA_VALUES="0 0 0")
    return folder / "a.tif"


def mask_in_capitals(folder):
    mask_file(folder, "a.tif.MSK")
    return rasters.write(folder / "a.tif", SCORES)


def least_double_and_impossible_classes(folder):
    least = np.finfo(np.float64).min
    values = np.where(HOLES, least, np.float64(SCORES))
    values[0, TRUTH == 2] = -np.inf
    return rasters.write(folder / "a.tif", values, nodata=least)


def nodata_of_one_band_in_a_sidecar(folder):
    (folder / "a.tif.aux.xml").write_text('<PAMDataset><PAMRasterBand band="1"><NoDataValue>-7</NoDataValue></PAMRasterBand></PAMDataset>')
    return rasters.write(folder / "a.tif", np.concatenate([SCORES, np.where(HOLES, np.float32(-7), SCORES[:1])]))


@pytest.mark.parametrize("make", [negative_pixel_scale, no_pixel_scale_and_a_world_file, mapinfo_tab, nodata_values, mask_in_capitals, nodata_of_one_band_in_a_sidecar, least_double_and_impossible_classes])
def test_a_geotiff_has_the_place_and_the_holes_that_gdal_gives_it(make, tmp_path):
    """F24."""
    assert_as_gdal_or_refused(make(tmp_path), tmp_path)


@pytest.mark.parametrize("value, text", [(-9999.5, "-9999,5"), (-np.inf, "-1.#INF"), (-9999, "-9999f")])
def test_a_nodata_value_in_an_old_spelling_is_not_ignored(value, text, tmp_path):
    """F56."""
    path = rasters.write(tmp_path / "a.tif", np.where(HOLES, np.float32(value), SCORES), nodata=-12345678)
    path.write_bytes(path.read_bytes().replace(b"-12345678", text.encode().ljust(9, b"\0")))
    (assert_as_gdal_or_refused if text.endswith("f") else rasters.assert_as_gdal_reads)(path, tmp_path)


def test_a_sidecar_counts_in_any_case_of_letters(tmp_path):
    """F56."""
    (tmp_path / "a.tif.aux.xml").write_text("<PAMDataset><geotransform>1,2,0,3,0,-2</geotransform></PAMDataset>")
    path = rasters.write(tmp_path / "b.tif", SCORES).rename(tmp_path / "a.tif")
    assert rasters.assert_as_gdal_reads(path, tmp_path)[1].a == 2


def test_an_empty_crs_in_a_sidecar_takes_the_files_own_away(tmp_path):
    """F62."""
    path = rasters.write(tmp_path / "a.tif", SCORES)
    (tmp_path / "a.tif.aux.xml").write_text("<PAMDataset><SRS></SRS></PAMDataset>")
    assert rasters.assert_as_gdal_reads(path, tmp_path)[0] is None


def test_the_bytes_of_a_sidecars_nodata_value_count_before_its_digits(tmp_path):
    """F62."""
    path = rasters.write(tmp_path / "a.tif", np.where(HOLES, np.float32(-5), SCORES))
    value = '<NoDataValue le_hex_equiv="00000000000014C0">-9</NoDataValue>'
    bands = "".join(f'<PAMRasterBand band="{band + 1}">{value}</PAMRasterBand>' for band in range(len(SCORES)))
    (tmp_path / "a.tif.aux.xml").write_text(f"<PAMDataset>{bands}</PAMDataset>")
    rasters.assert_as_gdal_reads(path, tmp_path)


@pytest.mark.parametrize("name", ["a.zarr", "a.zarr/logits/fan" + "/*" * 12 + ".tif"], ids=["zarr", "pattern"])
def test_links_that_fan_out_are_refused_at_once(name, tmp_path):
    """F63. There are 10^12 ways through these."""
    rasters.as_xarray(SCORES).to_zarr(tmp_path / "a.zarr")
    levels = [tmp_path / "a.zarr/logits/fan", *(tmp_path / str(level) for level in range(12))]
    for level in levels:
        level.mkdir()
    for level, next_level in zip(levels, levels[1:]):
        for link in range(10):
            (level / str(link)).symlink_to(next_level)
    assert "links lead to one folder" in rasters.refusal("label", tmp_path / name, *LOGITS, "--dry-run")


@pytest.mark.parametrize("colours, bands", [("CMYK", 4), ("CIELAB", 3)])
def test_colours_that_gdal_converts_are_refused(colours, bands, tmp_path):
    """F56."""
    path = rasters.write(tmp_path / "a.tif", BYTES[:bands], photometric=colours)
    assert "gdal_translate" in rasters.refusal("label", path, *LOGITS, "--dry-run")


def test_a_zarr_of_signed_values_that_are_stored_as_unsigned(tmp_path):
    """F57."""
    data = rasters.as_xarray(np.int8(SCORES * 8).view("u1"))
    data.logits.attrs["_Unsigned"] = "false"
    data.to_zarr(tmp_path / "a.zarr")
    twin = rasters.write(tmp_path / "b.tif", xarray.open_zarr(tmp_path / "a.zarr", chunks=None).logits.values)
    rasters.assert_as_gdal_reads(twin, tmp_path, tmp_path / "a.zarr")


def test_a_sliced_zarr_with_only_one_coordinate_lies_in_its_place(tmp_path):
    """F57."""
    rasters.as_xarray(SCORES).isel(x=slice(5, None)).drop_vars("y").to_zarr(tmp_path / "a.zarr")
    twin = rasters.write(tmp_path / "b.tif", SCORES[:, :, 5:], transform=TRANSFORM @ Affine.translation(5, 0))
    rasters.assert_as_gdal_reads(twin, tmp_path, tmp_path / "a.zarr")


def test_a_zarr_whose_x_axis_would_be_taken_for_y_is_refused(tmp_path):
    """F57."""
    data = rasters.as_xarray(SCORES).rename(x="i", y="j").transpose("class", "i", "j")
    data.i.attrs["axis"], data.j.attrs["axis"] = "X", "Y"
    data.to_zarr(tmp_path / "a.zarr")
    assert "y and x" in rasters.refusal("label", tmp_path / "a.zarr", *LOGITS, "--dry-run")


def test_a_zarrs_missing_value_counts_beside_its_fill_value(tmp_path):
    """F24."""
    rasters.as_xarray(np.where(HOLES, np.float32(-1), SCORES)).to_zarr(tmp_path / "a.zarr", consolidated=False)
    zarr.open_array(tmp_path / "a.zarr/logits", mode="r+").attrs["missing_value"] = -1.0
    twin = rasters.write(tmp_path / "b.tif", xarray.open_zarr(tmp_path / "a.zarr", chunks=None, consolidated=False).logits.values)
    assert_as_gdal_or_refused(tmp_path / "a.zarr", tmp_path, twin)


def test_a_zarr_from_rioxarray_keeps_the_scale_of_each_band(tmp_path):
    """F24."""
    with rasterio.open(rasters.write(tmp_path / "a.tif", np.int16(SCORES * 64)), "r+") as raster:
        raster.scales = [1 / 64, 1 / 32, 1 / 64, 1 / 16, 1 / 64]
    rioxarray.open_rasterio(tmp_path / "a.tif").to_dataset(name="logits").to_zarr(tmp_path / "a.zarr")
    assert_as_gdal_or_refused(tmp_path / "a.zarr", tmp_path, tmp_path / "a.tif")

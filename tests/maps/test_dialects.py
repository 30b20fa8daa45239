"""The less usual things that GDAL and xarray write. Each of these was once misread without a word, or refused."""
import numpy as np
import pytest
import rasterio
import zarr
from rasterio.enums import ColorInterp
from rasterio.transform import Affine

import jobs
import rasters
from rasters import LOGITS, TRANSFORM, UTM, assert_as_gdal_reads

pytestmark = pytest.mark.filterwarnings("ignore")

TRUTH, SCORES = rasters.speckled(1, 90, 100)
BYTES = np.uint8(SCORES * 4 + 100)


def translate(path, options):
    rasterio.shutil.copy(f"vrt://{path}?{options}", path.with_suffix(".vrt"), driver="VRT")
    return path.with_suffix(".vrt")


@pytest.mark.parametrize("values", [SCORES, SCORES[:3], BYTES, BYTES[:2]], ids=["5 floats", "3 floats", "5 bytes", "2 bytes"])
def test_an_alpha_band_is_a_mask_and_no_class(tmp_path, values):
    path = rasters.write(tmp_path / "a.tif", np.concatenate([values, 255 * (TRUTH != 1)[None]]).astype(values.dtype), photometric="minisblack")
    with rasterio.open(path, "r+") as raster:
        raster.colorinterp = [*raster.colorinterp[:-1], ColorInterp.alpha]
    for name in (path, rasters.build_vrt(tmp_path / "a.vrt", [path])):
        assert_as_gdal_reads(name, tmp_path)
        assert ((rasters.read(tmp_path / "out.tif") == 255) == (TRUTH == 1)).all()


def test_four_classes_in_bytes_stay_four_and_an_added_alpha_is_none(tmp_path):
    assert (jobs.label(rasters.write(tmp_path / "a.tif", BYTES[:4]), *LOGITS).labels == 3).any()
    assert_as_gdal_reads(rasters.build_vrt(tmp_path / "a.vrt", [rasters.write(tmp_path / "a.tif", BYTES[:3])], "-addalpha"), tmp_path)


@pytest.mark.parametrize("interleave", ["pixel", "band"])
@pytest.mark.parametrize("layout", [{"blockysize": 4}, {"tiled": True, "blockxsize": 32, "blockysize": 32}], ids=["strips", "tiles"])
def test_what_a_sparse_lerc_file_leaves_out_has_no_data(tmp_path, layout, interleave):
    values = SCORES.copy()
    values[:, :32], values[2, 64:] = -9999, -9999
    options = {"compress": "lerc", "interleave": interleave, "sparse_ok": True, "nodata": -9999}
    assert_as_gdal_reads(rasters.write(tmp_path / "a.tif", values, **options, **layout), tmp_path)


def test_the_least_float_with_too_few_digits_is_nodata_and_minus_infinity_is_not(tmp_path):
    values = np.where(TRUTH == 1, np.finfo(np.float32).min, SCORES)
    values[0, TRUTH == 2] = -np.inf
    path = rasters.write(tmp_path / "a.tif", values, nodata=-3.40282e38)
    for name in (path, rasters.build_vrt(tmp_path / "a.vrt", [path])):
        assert ((jobs.label(name, *LOGITS).labels == 255) == (TRUTH == 1)).all()


def test_a_vrt_may_give_its_one_file_another_place_but_no_other_values(tmp_path):
    path = rasters.write(tmp_path / "a.tif", SCORES)
    assert assert_as_gdal_reads(translate(path, "a_srs=EPSG:3035&a_ullr=0,90,100,0"), tmp_path) == ("EPSG:3035", Affine(1, 0, 0, 0, -1, 90))
    assert "turns Float32 into Int16" in rasters.refusal("label", translate(path, "ot=Int16"), *LOGITS, "--dry-run")
    vrt = translate(path, "bands=1,2")
    mask = '<SimpleSource><SourceFilename relativeToVRT="1">a.tif</SourceFilename><SourceBand>3</SourceBand></SimpleSource>'
    vrt.write_text(vrt.read_text().replace("</VRTDataset>", f"<MaskBand><VRTRasterBand>{mask}</VRTRasterBand></MaskBand></VRTDataset>"))
    assert "mask of a band" in rasters.refusal("label", vrt, *LOGITS, "--dry-run")


def test_in_a_stack_one_files_nodata_is_anothers_score(tmp_path):
    first, second = np.where(TRUTH == 1, -1, BYTES[0].astype(np.int16)), np.int16(SCORES[1])
    files = rasters.write(tmp_path / "1.tif", first, nodata=-1), rasters.write(tmp_path / "2.tif", second, nodata=-9999)
    assert ((jobs.label(rasters.build_vrt(tmp_path / "a.vrt", files, "-separate"), *LOGITS).labels == 255) == (TRUTH == 1)).all()


@pytest.mark.parametrize("options", [{}, {"interleave": "band"}, {"single_array": False}])
def test_zarr_as_gdal_writes_it(tmp_path, options):
    path = rasters.write(tmp_path / "a.tif", np.concatenate([SCORES, SCORES - 1, SCORES[::-1]]))
    rasterio.shutil.copy(path, tmp_path / "a.zarr", driver="Zarr", **options)
    assert_as_gdal_reads(path, tmp_path, tmp_path / "a.zarr")


LAEA = "+proj=laea +lat_0=12 +lon_0=15 +datum=WGS84"
PLACES = {
    "coordinates in float32": (lambda data: data.assign_coords(x=data.x.astype("f4"), y=data.y.astype("f4")), UTM, TRANSFORM),
    "one row": (lambda data: data.isel(y=[5]), UTM, TRANSFORM @ Affine.translation(0, 5)),
    "every second row": (lambda data: data.isel(y=slice(5, None, 2)), UTM, TRANSFORM @ Affine(1, 0, 0, 0, 2, 4.5)),
    "a code on the group": (lambda data: data.drop_vars("spatial_ref").assign_attrs(crs="+init=epsg:32633"), UTM, TRANSFORM),
    "PROJ's own words": (lambda data: data.drop_vars("spatial_ref").assign_attrs(crs=LAEA), rasterio.CRS.from_string(LAEA), TRANSFORM),
}


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("change, crs, transform", PLACES.values(), ids=PLACES)
def test_where_a_zarr_lies(tmp_path, change, crs, transform, version):
    change(rasters.as_xarray(SCORES)).to_zarr(tmp_path / "a.zarr", zarr_format=version)
    rasters.run("label", tmp_path / "a.zarr", *LOGITS, "-o", tmp_path / "out.tif")
    with rasterio.open(tmp_path / "out.tif") as out:
        assert out.crs == crs and out.transform.almost_equals(transform, 1e-7)


@pytest.mark.parametrize("version", [2, 3])
def test_a_zarrs_fill_value_and_its_unsigned_bytes(tmp_path, version):
    zarr.create_array(tmp_path / "a.zarr", shape=SCORES.shape, dtype="f4", fill_value=-9999, zarr_format=version)[:, :50] = SCORES[:, :50]
    assert ((jobs.label(tmp_path / "a.zarr", *LOGITS).labels == 255) == (np.arange(90) >= 50)[:, None]).all()
    values = np.where(TRUTH == 1, np.nan, np.float32(BYTES + 25))
    data = rasters.as_xarray(values)
    data.logits.encoding |= {"dtype": "int8", "_Unsigned": "true", "_FillValue": -1}
    data.to_zarr(tmp_path / "b.zarr", zarr_format=version)
    assert_as_gdal_reads(rasters.write(tmp_path / "b.tif", values), tmp_path, tmp_path / "b.zarr")

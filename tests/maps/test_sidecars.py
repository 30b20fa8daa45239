"""What GDAL keeps beside a raster means to us what it means to GDAL."""
import os
import uuid

import numpy as np
import pytest
import rasterio
from rasterio.transform import Affine

import jobs
import rasters
import stores
from rasters import LOGITS, assert_as_gdal_reads

pytestmark = pytest.mark.filterwarnings("ignore")

TRUTH, SCORES = rasters.speckled(1, 90, 70)
TURNED = rasters.TRANSFORM @ Affine.rotation(20)


def all_beside(path):
    """A plain TIFF, with its georeference, scales, nodata and mask in other files."""
    values = np.int16(SCORES * 64)
    values[2, 5:9] = -9999
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False):
        with rasterio.open(path, "w", "GTiff", 70, 90, 5, rasters.UTM, TURNED, "int16", profile="baseline") as out:
            out.write(values)
            out.write_mask(TRUTH != 1)
            out.scales, out.offsets = [1 / 64, 1 / 32] * 2 + [1 / 64], [0, 0, 1, 0, 0]
    auxiliary = path.with_name(path.name + ".aux.xml")
    auxiliary.write_text(auxiliary.read_text().replace("</PAMRasterBand>", "<NoDataValue>-9999</NoDataValue></PAMRasterBand>"))
    return path


def test_on_a_disk_through_a_link_and_in_a_mosaic(tmp_path):
    path = all_beside(tmp_path / "a.tif")
    assert assert_as_gdal_reads(path, tmp_path) == (rasters.UTM, TURNED)
    assert ((rasters.read(tmp_path / "out.tif") == 255) == (TRUTH == 1) | np.isin(np.arange(90), range(5, 9))[:, None]).all()
    rasterio.shutil.copy(path, tmp_path / "a.vrt", driver="VRT")
    assert_as_gdal_reads(path, tmp_path, tmp_path / "a.vrt")
    path.symlink_to(path.rename(tmp_path / "0123abc"))
    assert assert_as_gdal_reads(path, tmp_path) == (rasters.UTM, TURNED)


def test_in_stores_that_deny_what_they_lack(tmp_path):
    (files := tmp_path / "files").mkdir()
    paths = all_beside(files / "a.tif"), rasters.write(files / "b.tif", SCORES, crs=None, profile="baseline", tfw="yes")
    (files / "b.tif.aux.xml").unlink(missing_ok=True)
    deny = lambda method, path: None if (files / os.path.basename(path)).exists() else "deny"
    with stores.s3(uuid.uuid4().hex) as s3, stores.web(files) as web, stores.serving(stores.Proxy(s3.port, deny)) as port:
        s3.upload(files)
        for path in paths:
            assert_as_gdal_reads(path, tmp_path, f"{s3.url}/{path.name}", s3.env(port))
            assert_as_gdal_reads(path, tmp_path, f"http://127.0.0.1:{web}/{path.name}")


@pytest.mark.parametrize("name", ["a.tfw", "a.TFW", "a.tifw", "a.wld"])
def test_a_world_file_counts_only_if_nothing_else_gives_a_transform(tmp_path, name):
    path = rasters.write(tmp_path / "a.tif", SCORES, crs=None, transform=TURNED, profile="baseline", tfw="yes")
    (tmp_path / "a.tif.aux.xml").unlink(missing_ok=True)
    world = (tmp_path / "a.tfw").rename(tmp_path / name).read_text()
    assert assert_as_gdal_reads(path, tmp_path)[1].almost_equals(TURNED)
    rasters.write(path, SCORES)
    (tmp_path / name).write_text(world)
    assert assert_as_gdal_reads(path, tmp_path)[1] == rasters.TRANSFORM


def test_an_aux_xml_overrules_the_raster(tmp_path):
    path = rasters.write(tmp_path / "a.tif", np.where(TRUTH == 2, np.float32(77), SCORES), nodata=-9999)
    with rasterio.open(path, "r+") as raster:
        raster.scales, raster.offsets = [2] * 5, range(5)
    bands = "".join(f'<PAMRasterBand band="{i + 1}"><NoDataValue>77</NoDataValue>{"<Scale>3</Scale>" * (i == 4)}</PAMRasterBand>' for i in range(5))
    where = f"<SRS>{rasterio.CRS.from_epsg(3035).to_wkt()}</SRS><GeoTransform>5, 2, 0, 9, 0, -2</GeoTransform>"
    (tmp_path / "a.tif.aux.xml").write_text(f"<PAMDataset>{where}{bands}</PAMDataset>")
    assert assert_as_gdal_reads(path, tmp_path) == (rasterio.CRS.from_epsg(3035), Affine(2, 0, 5, 0, -2, 9))
    (tmp_path / "a.tif.aux.xml").write_text(f"<PAMDataset>{where}")
    assert "a.tif.aux.xml: it is not XML" in rasters.refusal("label", path, *LOGITS, "--dry-run")


def test_a_picture_has_a_grid_and_nodata_too(tmp_path):
    model, pins = rasters.write(tmp_path / "a.tif", SCORES), np.uint8(np.eye(90, 70) * 3)
    labels = jobs.label(model, *LOGITS, "--pins", rasters.write(tmp_path / "pins.png", pins, "PNG", nodata=0)).labels
    assert (labels.diagonal() == 3).all() and (labels == TRUTH).mean() > 0.9
    elsewhere = rasters.write(tmp_path / "guide.png", pins, "PNG", transform=TURNED)
    assert "different grid" in rasters.refusal("label", model, *LOGITS, "--guide", elsewhere, "--dry-run")


@pytest.mark.parametrize("change", ["mask", "scale", "statistics"])
def test_a_job_is_pinned_to_what_its_sidecars_mean(tmp_path, change):
    path, auxiliary = all_beside(tmp_path / "a.tif"), tmp_path / "a.tif.aux.xml"
    before = auxiliary.read_text()

    def change_when_the_output_is_claimed(method, _):
        if method == "PUT" and change == "mask":
            (tmp_path / "a.tif.msk").unlink(missing_ok=True)
        elif method == "PUT" and change == "scale":
            auxiliary.write_text(before.replace("0.03125", "0.5"))
        elif method == "PUT":
            rasterio.open(path).stats()

    with stores.s3(uuid.uuid4().hex) as s3, stores.serving(stores.Proxy(s3.port, change_when_the_output_is_claimed)) as port:
        process = jobs.run("label", path, *LOGITS, "-o", f"{s3.url}/b.tif", env=s3.env(port))
    if change == "statistics":
        assert process.returncode == 0 and "STATISTICS_MEAN" in auxiliary.read_text(), process.stderr
    else:
        assert process.returncode == 1 and "has changed since the job began" in process.stderr


def test_a_result_takes_no_mask_or_overviews_from_an_earlier_file(tmp_path):
    all_beside(out := tmp_path / "out.tif")
    rasters.write(tmp_path / "out.tif.ovr", TRUTH[::2, ::2])
    rasters.run("label", rasters.write(tmp_path / "a.tif", SCORES), *LOGITS, "-o", out, "--overwrite")
    with rasterio.open(out) as result:
        assert result.read_masks(1).all() and not result.overviews(1) and result.transform == rasters.TRANSFORM

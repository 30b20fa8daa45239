"""GeoTIFFs, VRTs and pictures as less usual programs write them, and stores that deny some of their files."""

import subprocess
import sys

import numpy as np
import pytest
import rasterio
from PIL import Image
from rasterio.control import GroundControlPoint
from rasterio.rpc import RPC

import jobs
import rasters
import stores
from bucket import Bucket, error
from chips import (
    HOLES,
    LOGITS,
    NAMES,
    PROBABILITIES,
    TRUTH,
    UTM,
    WITH_HOLES,
    bare_zarr,
    follow,
    label,
    moved,
    refusal,
    write,
)
from writers import translate

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_tiff_with_a_page_for_each_class_is_not_read_as_its_first_page(tmp_path):
    first, *others = map(Image.fromarray, PROBABILITIES)
    first.save(tmp_path / "pages.tif", save_all=True, append_images=others)
    assert "5 pages" in refusal(tmp_path, tmp_path / "pages.tif", scores="probabilities")
    assert "5 pages" in refusal(tmp_path, write(tmp_path / "a.tif", LOGITS), "--guide", tmp_path / "pages.tif")
    first.save(tmp_path / "one.tif", save_all=True, append_images=[first.resize((14, 10))])
    assert label(tmp_path, tmp_path / "one.tif", scores="probabilities").shows(TRUTH == 0)


POINTS = [GroundControlPoint(y, x, moved(y, x).c, moved(y, x).f) for y in (0, 40) for x in (0, 56)]
ONE, EAST, SOUTH = [1] + [0] * 19, [0, 1] + [0] * 18, [0, 0, -1] + [0] * 17
POLYNOMIALS = RPC(0, 1, 45, 0.002, ONE, SOUTH, 20, 20, 15, 0.0028, ONE, EAST, 28, 28)
UNPLACED = {
    "points": {"gcps": POINTS},
    "points in a sidecar": {"gcps": POINTS, "profile": "baseline"},
    "polynomials": {"rpcs": POLYNOMIALS, "crs": None},
    "polynomials in a sidecar": {"rpcs": POLYNOMIALS, "crs": None, "profile": "baseline"},
}


@pytest.mark.parametrize("options", UNPLACED.values(), ids=UNPLACED)
def test_a_raster_that_only_control_points_place_gives_no_map_elsewhere(tmp_path, options):
    raw = write(tmp_path / "raw.tif", LOGITS, transform=None, **options)
    for arguments in [raw], [translate(raw, "bands=1,2")], [write(tmp_path / "a.tif", LOGITS), "--guide", raw]:
        assert "control points" in refusal(tmp_path, *arguments)
    trusted = label(tmp_path, raw, "--trust-input")
    assert trusted.shows(TRUTH) and trusted.crs is None
    warped = label(tmp_path, follow(refusal(tmp_path, raw), tmp_path / "warped.tif"))
    assert warped.shows(TRUTH) and warped.crs == (UTM if "gcps" in options else "EPSG:4326")


def test_polynomials_beside_a_transform_do_no_harm(tmp_path):
    assert label(tmp_path, write(tmp_path / "a.tif", LOGITS, rpcs=POLYNOMIALS))[1:] == (UTM, moved(0, 0))


@pytest.mark.parametrize("name", [b"sand & rock", b"sand \xe9 rock", b"sand \x01 rock", b"sand &a;ock"])
def test_a_bands_name_that_is_not_strict_xml_does_not_drop_the_scales(tmp_path, name):
    scales = (0.1, 0.2, 0.05, 0.4, 0.025)
    values = np.int16(LOGITS / np.reshape(scales, (5, 1, 1)))
    model = write(tmp_path / "a.tif", values, ["sand + rock", *NAMES[1:]], scales)
    sound = model.read_bytes()
    model.write_bytes(sound.replace(b"sand + rock", name))
    assert label(tmp_path, model).shows(TRUTH)
    model.write_bytes(sound.replace(b"sand + rock", b"sand < rock"))
    assert "not XML" in refusal(tmp_path, model)


@pytest.mark.parametrize("stored", [-9999, -10_000], ids=["rounded by GDAL", "rounded by NumPy"])
def test_a_nodata_value_that_half_floats_cannot_hold_still_makes_holes(tmp_path, stored):
    values = np.where(HOLES, np.float32(stored), LOGITS)
    assert label(tmp_path, write(tmp_path / "a.tif", values, nbits=16, nodata=-9999)).shows(WITH_HOLES)
    vrt = rasters.build_vrt(tmp_path / "b.vrt", [write(tmp_path / "b.tif", values, nbits=16)], "-srcnodata", -9999)
    assert label(tmp_path, vrt).shows(WITH_HOLES)


def test_a_nodata_value_just_beyond_the_range_of_half_floats_makes_holes(tmp_path):
    model = write(tmp_path / "a.tif", np.where(HOLES, np.float32(65535), LOGITS), nbits=16, nodata=65535)
    assert label(tmp_path, model).shows(WITH_HOLES)


@pytest.mark.parametrize("kind, mark", [("float64", -sys.float_info.max), ("float32", -32768.0), ("float32", 0.0)])
def test_an_outer_vrts_nodata_counts_beside_that_of_the_vrt_within_it(tmp_path, kind, mark):
    values = LOGITS.astype(kind)
    values[:, :4], values[:, 4:8] = mark, -9999
    inner = rasters.build_vrt(tmp_path / "inner.vrt", [write(tmp_path / "a.tif", values)], "-srcnodata", -9999)
    outer = rasters.build_vrt(tmp_path / "outer.vrt", [inner], "-srcnodata", repr(mark), "-vrtnodata", -9999)
    with rasterio.open(outer) as file:
        assert np.array_equal(file.read_masks(1) == 0, HOLES)
    assert label(tmp_path, outer).shows(WITH_HOLES)


@pytest.mark.parametrize("classes", [2, 4, 5, "boolean"])
def test_a_png_mask_as_pillow_saves_it_is_read(tmp_path, classes):
    wanted = (TRUTH == 1 if classes == "boolean" else np.uint8(TRUTH % classes))[:, :53]
    picture = Image.fromarray(wanted)
    if classes != "boolean":
        picture.putpalette(list(range(3 * classes)))
    picture.save(tmp_path / "mask.png")
    assert label(tmp_path, write(tmp_path / "a.tif", -LOGITS[..., :53]), "--pins", tmp_path / "mask.png").shows(wanted)


@pytest.fixture
def bucket(tmp_path):
    with stores.serving(server := Bucket(tmp_path)):
        yield server


def label_from(bucket, name, out):
    """The program gets nothing of the test's own environment, so that it can find no other store."""
    command = jobs.command("label", name, "--scores", "logits", "--smoothing", 0, "--threads", 2, "-o", out)
    return subprocess.run(command, env=bucket.env, capture_output=True, text=True, timeout=200)


def test_a_zarr_is_read_over_the_web_from_a_bucket_that_denies_what_it_lacks(tmp_path, bucket):
    """So S3 answers those who may read but not list."""
    bucket.upload(bare_zarr(tmp_path / "a.zarr", zarr_format=2))
    bucket.upload(write(tmp_path / "a.tif", LOGITS))
    bucket.meddle = lambda request: None if request.key in bucket.objects else error(403, "AccessDenied")
    for name in f"{bucket.url}/bucket/a.zarr", "s3://bucket/a.tif":
        process = label_from(bucket, name, tmp_path / "map.npy")
        assert process.returncode == 0 and (np.load(tmp_path / "map.npy") == TRUTH).all(), process.stderr


@pytest.mark.parametrize("is_on_the_web", [False, True])
@pytest.mark.parametrize("name, denied", [("a.tif", "a.tif.aux.xml"), ("a.zarr", "a.zarr/.zattrs")])
def test_a_denied_file_that_is_known_to_be_there_is_not_taken_for_absent(tmp_path, bucket, name, denied, is_on_the_web):
    bucket.upload(bare_zarr(tmp_path / "a.zarr", attributes={"nodata": -5}, zarr_format=2))
    bucket.upload(write(tmp_path / "a.tif", LOGITS))
    bucket.put("a.tif.aux.xml", b"<PAMDataset/>")
    bucket.meddle = lambda request: error(403, "AccessDenied") if request.key == denied else None
    process = label_from(bucket, f"{bucket.url if is_on_the_web else 's3:/'}/bucket/{name}", tmp_path / "map.tif")
    assert process.returncode == 2 and denied in process.stderr, process.stderr

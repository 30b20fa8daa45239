"""Files and listings that other programs write in their own ways, and that GDAL and AWS's tools read rightly."""

import struct
import subprocess

import numpy as np
import pytest
from rasterio.transform import from_origin
from rasterio.warp import transform

import jobs
import rasters
import stores
from bucket import Bucket

pytestmark = pytest.mark.filterwarnings("ignore")

PLANAR_CONFIGURATION, PREDICTOR = 284, 317


def with_an_idle_predictor(path):
    """Its tag takes the place of one that says only what is the default."""
    data = bytearray(path.read_bytes())
    order = "<" if data[:2] == b"II" else ">"
    [start] = struct.unpack_from(f"{order}I", data, 4)
    [count] = struct.unpack_from(f"{order}H", data, start)
    entries = {struct.unpack_from(f"{order}H", data, at)[0]: at for at in range(start + 2, start + 2 + 12 * count, 12)}
    struct.pack_into(f"{order}HHIH", data, entries.get(PREDICTOR, entries[PLANAR_CONFIGURATION]), PREDICTOR, 3, 1, 2)
    path.write_bytes(data)
    return path


@pytest.mark.parametrize("endianness", ["little", "big"])
@pytest.mark.parametrize("compress", [None, "packbits", "lerc", "jpeg", "lzw", "deflate", "zstd", "lzma"])
def test_a_predictor_counts_only_under_the_compressions_that_have_one(tmp_path, compress, endianness):
    values = np.uint8(rasters.softmax(rasters.speckled(3, 48, 64)[1])[:3] * 255)
    path = rasters.write(tmp_path / "a.tif", values, compress=compress, endianness=endianness, photometric="rgb")
    flags = "--scores", "probabilities", "--trust-input"
    plain = jobs.label(path, *flags).answer
    is_heeded = not np.array_equal(rasters.read(path), rasters.read(with_an_idle_predictor(path)))
    assert is_heeded == (compress in ("lzw", "deflate", "zstd", "lzma"))
    twin = jobs.label(rasters.write(tmp_path / "twin.tif", rasters.read(path)), *flags).answer if is_heeded else plain
    assert jobs.label(path, *flags).answer == twin


class WithoutTokens(Bucket):
    """Says that a listing goes on, and gives no token. It starts a page after the name under the key that it `heeds`."""

    heeds = "marker"

    def listing(self, query):
        own = {key: query[key] for key in ("prefix", "delimiter") if key in query}
        status, headers, body = super().listing(own | {"start-after": query.get(self.heeds, "")})
        body, _, more = body.removesuffix(b"</ListBucketResult>").partition(b"<NextContinuationToken>")
        return (
            status,
            headers,
            body + b"<IsTruncated>%s</IsTruncated></ListBucketResult>" % (b"true" if more else b"false"),
        )


@pytest.mark.parametrize("heeds", ["marker", "start-after", "nothing"])
@pytest.mark.parametrize("name", ["parts/*.tif", "a.zarr"])
def test_a_listing_that_is_cut_short_is_never_taken_for_whole(tmp_path, name, heeds):
    scores = rasters.speckled(1, 96, 128)[1]
    rasters.write_mosaic(tmp_path / "a.vrt", scores, [32, 64], [32, 64, 96])
    rasters.as_xarray(scores).chunk({"y": 16, "x": 16}).to_zarr(tmp_path / "a.zarr", zarr_format=2)
    with stores.serving(bucket := WithoutTokens(tmp_path)):
        bucket.heeds, bucket.page = heeds, 5
        bucket.upload(tmp_path / name.split("/")[0])
        if heeds == "nothing":
            process = jobs.run(
                "label", f"s3://bucket/{name}", *rasters.LOGITS, "-o", tmp_path / "a.npy", env=bucket.env
            )
            assert process.returncode in (1, 2) and "its listing is cut short" in process.stderr, process.stderr
        else:
            far = jobs.label(f"s3://bucket/{name}", *rasters.LOGITS, env=bucket.env)
            assert far.answer == jobs.label(tmp_path / name, *rasters.LOGITS).answer


@pytest.mark.parametrize("first", ["EPSG:32633", "EPSG:4326"])
@pytest.mark.parametrize("flags", [(), ("-t_srs", "EPSG:4326")], ids=["plain", "in degrees"])
def test_a_tile_index_over_several_crss_loses_no_file(tmp_path, monkeypatch, first, flags):
    monkeypatch.chdir(tmp_path)
    for label, (crs, east) in enumerate([(first, 770_000), ("EPSG:32634", 773_000)]):
        [x], [y] = transform("EPSG:32633", crs, [east], [4_000_000])
        size = 0.0004 if crs == "EPSG:4326" else 40
        scores = np.float32(np.arange(3) == label)[:, None, None] * np.ones((64, 64), np.float32)
        rasters.write(f"part{label}.tif", scores, crs=crs, transform=from_origin(x, y, size, size))
    place = {"crs": "EPSG:32633", "transform": from_origin(770_000, 4_000_000, 40, 40)}
    job = *rasters.LOGITS, "--trust-input", "--like", rasters.write("grid.tif", np.zeros((64, 150), np.uint8), **place)
    subprocess.run(["gdaltindex", "-f", "GeoJSON", *flags, "index.geojson", "part0.tif", "part1.tif"], check=True)
    labels = jobs.label("index.geojson", *job).labels
    assert {0, 1} <= set(labels.ravel()) and np.array_equal(labels, jobs.label("part*.tif", *job).labels)

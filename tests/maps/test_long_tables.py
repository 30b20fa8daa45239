"""A TIFF with very many tiles or strips is read like any other, though only a part of its tables is fetched."""

import os

import numpy as np
import pytest

import jobs
import rasters
import stores
from bucket import Bucket
from writers import succeed

pytestmark = pytest.mark.filterwarnings("ignore")
BYTES = "--scores", "probabilities", "--max-rounds", 2, "--trust-input", "--threads", 1
TINY_TILES = {"tiled": True, "blockxsize": 16, "blockysize": 16, "compress": "zstd"}


def scores(height):
    return np.random.default_rng(height).integers(1, 128, (2, height // 4, 8), np.uint8).repeat(4, 1).repeat(4, 2)


@pytest.mark.parametrize(
    "height, options",
    [
        (40_000, TINY_TILES),
        (270_000, TINY_TILES | {"bigtiff": "yes", "endianness": "big"}),
        (140_000, TINY_TILES | {"interleave": "band"}),
        (40_000, {"blockysize": 1, "compress": "lzw"}),
        (40_000, {"blockysize": 1}),
        (20_000, TINY_TILES | {"compress": "lerc"}),
        (20_000, TINY_TILES | {"mask": True}),
    ],
    ids=["read whole", "paged", "planes", "strips", "in place", "by the library", "with a mask"],
)
def test_each_kind_of_long_table_gives_the_map_of_a_short_one(height, options, tmp_path):
    values = scores(height)
    options = options | {"mask": values[0] > 20 if "mask" in options else None}
    twin = rasters.write(tmp_path / "twin.tif", values, mask=options["mask"], blockysize=1024, compress="zstd")
    path = rasters.write(tmp_path / "long.tif", values, **options)
    # A page of the table ends in each of these windows.
    window = "--window", f"{16_300 if height < 100_000 else 131_000},0,200x32"
    assert (jobs.label(path, *BYTES, *window).labels == jobs.label(twin, *BYTES, *window).labels).all()
    os.truncate(path, path.stat().st_size - 100)
    assert "cut short" in rasters.refusal("label", path, *BYTES, *window, "--dry-run") or options["mask"] is not None


def test_a_file_of_a_mosaic_is_opened_without_a_look_for_sidecars_that_it_did_not_have(tmp_path):
    values = rasters.speckled(1, 8, 16 * 40)[1]
    rasters.write_mosaic(tmp_path / "a.vrt", values, [], range(16, 640, 16))
    shift = "<PAMDataset><GeoTransform>{}</GeoTransform></PAMDataset>"
    place = rasters.TRANSFORM * rasters.TRANSFORM.translation(320, 0)
    rasters.write(tmp_path / "parts/0 320.tif", values[:, :, 320:336])
    (tmp_path / "parts/0 320.tif.aux.xml").write_text(shift.format(",".join(map(str, place.to_gdal()))))
    bucket, keys = Bucket(tmp_path), set()
    bucket.upload(tmp_path / "parts")
    bucket.meddle = lambda request: keys.add(request.key)
    with stores.serving(bucket):
        succeed("label", "s3://bucket/parts/*.tif", *rasters.LOGITS, "-o", tmp_path / "map.npy", env=bucket.env)
    assert (np.load(tmp_path / "map.npy") == jobs.label(tmp_path / "a.vrt", *rasters.LOGITS).labels).all()
    assert {key.partition(".tif")[0] for key in keys if ".tif." in key} == {"parts/0 320"}

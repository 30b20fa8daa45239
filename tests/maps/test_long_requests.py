"""The planner joins the blocks of any layout that keeps neighbours together."""

import subprocess

import numpy as np
import pytest
import zarr

import jobs
import rasters
import stores
from bucket import Bucket

pytestmark = pytest.mark.filterwarnings("ignore")

SIDE, BLOCK, TILE = 1024, 64, 256
TILES = {"tiled": True, "blockxsize": BLOCK, "blockysize": BLOCK}


def write_shards(folder, scores):
    data = rasters.as_xarray(scores)
    data.logits.encoding |= {"chunks": (len(scores), BLOCK, BLOCK), "shards": (len(scores), SIDE, SIDE)}
    data.to_zarr(folder / "a.zarr", zarr_format=3)
    return "a.zarr/logits"


def write_stack(folder, scores):
    files = [rasters.write(folder / f"{i}.tif", band, **TILES) for i, band in enumerate(scores)]
    return rasters.build_vrt(folder / "a.vrt", files, "-separate").name


LAYOUTS = {
    "tiles": lambda folder, scores: rasters.write(folder / "a.tif", scores, compress="lzw", **TILES).name,
    "planes": lambda folder, scores: rasters.write(folder / "a.tif", scores, interleave="band", **TILES).name,
    "shards": write_shards,
    "stack": write_stack,
}


@pytest.mark.parametrize("shards", [1, 16])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_request_brings_many_blocks(tmp_path, layout, shards):
    scores = np.uint8(rasters.softmax(rasters.speckled(1, SIDE, SIDE)[1]) * 255)
    name, requests = LAYOUTS[layout](tmp_path, scores), []
    flags = ("--scores", "probabilities", "--trust-input", "--max-rounds", 1, "--threads", 2, "--shards", shards)
    with stores.web(tmp_path) as web, stores.serving(stores.Proxy(web, lambda _, path: requests.append(path))) as port:
        far = jobs.label(f"http://127.0.0.1:{port}/{name}", *flags)
    assert np.array_equal(far.labels, jobs.label(tmp_path / name, *flags).labels)
    # The planner learns of a shard's tiles when that is ready. At worst, each row of a tile's blocks is fetched by itself.
    rows = (SIDE // BLOCK) * (SIDE // TILE) * (len(scores) if layout in ("planes", "stack") else 1)
    assert len(requests) < (SIDE // BLOCK) ** 2 // 2 + (rows if shards > 1 else 0)


def label_from(bucket, folder, **layout):
    """Labels four chunks of 1.3 MB in a bucket, and compares the map with that of the same files on a disk."""
    scores = np.random.default_rng(1).normal(size=(5, 2 * TILE, 2 * TILE)).astype("f4")
    how = {"chunks": (5, TILE, TILE), "compressors": None, "dimension_names": ["band", "y", "x"]}
    zarr.create_array(folder / "a.zarr", data=scores, **how, **layout)
    bucket.upload(folder / "a.zarr")
    flags = "--scores", "logits", "--trust-input", "--smoothing", 0.1, "--max-rounds", 1, "--threads", 2
    with stores.serving(bucket):
        command = jobs.command("label", "s3://bucket/a.zarr", *flags, "-o", folder / "far.npy")
        subprocess.run(command, env=bucket.env, check=True, capture_output=True, timeout=400)
    assert np.array_equal(np.load(folder / "far.npy"), jobs.label(folder / "a.zarr", *flags).labels)


@pytest.mark.parametrize("counts_from_the_end", [True, False])
def test_a_shards_index_comes_with_the_request_that_opens_it(tmp_path, counts_from_the_end):
    bucket, ranges = Bucket(tmp_path), set()
    bucket.counts_from_the_end = counts_from_the_end
    bucket.meddle = lambda request: ranges.add(request.headers["Range"]) if "/c/" in request.key else None
    label_from(bucket, tmp_path, shards=(5, 2 * TILE, 2 * TILE))
    size = len(bucket.objects["a.zarr/c/0/0/0"][0])
    of_start_and_index = {"bytes=0-65535", f"bytes={size - 4 * 16 - 4}-{size - 1}"}
    assert ranges & of_start_and_index == (set() if counts_from_the_end else of_start_and_index)


@pytest.mark.parametrize("layout", [{}, {"shards": (5, 2 * TILE, 2 * TILE)}], ids=["chunks", "shards"])
def test_the_rest_of_an_answer_that_trickles_is_asked_for_again(tmp_path, layout):
    bucket = Bucket(tmp_path)
    is_long = lambda request: "/c/" in request.key and len(bucket.answer(request)[2]) > 1 << 20
    trickled = bucket.once(is_long, lambda request: request.trickle(1000))
    label_from(bucket, tmp_path, **layout)
    assert trickled

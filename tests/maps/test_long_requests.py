"""The planner joins the blocks of any layout that keeps neighbours together."""

import numpy as np
import pytest

import jobs
import rasters
import stores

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

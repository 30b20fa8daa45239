"""Tiles whose chunks are absent take a shorter way than those whose chunks are stored and hold no data."""

import numpy as np
import pytest
import rasterio
import zarr

import jobs

pytestmark = pytest.mark.filterwarnings("ignore")


def levels_of(path):
    if path.suffix == ".zarr":
        return [zarr.open_array(path / "labels", mode="r")[:]]
    with rasterio.open(path) as file:
        shapes = [(-(-file.height // factor), -(-file.width // factor)) for factor in (1, *file.overviews(1))]
        return [file.read(1, out_shape=shape) for shape in shapes]


@pytest.mark.parametrize(("suffix", "tile"), [(".tif", 100), (".vrt", 256), (".zarr", 512)])
def test_both_ways_give_the_same_digest_and_the_same_map(suffix, tile, tmp_path):
    logits = np.full((3, 1299, 2107), np.nan, np.float32)
    logits[:, 600:700, 1000:1130] = np.random.default_rng(tile).normal(size=(3, 100, 130))
    digests, maps = [], []
    for is_stored in True, False:
        model, out = tmp_path / f"{is_stored}.zarr", tmp_path / f"map-{is_stored}{suffix}"
        config = {"write_empty_chunks": is_stored}
        names = ["band", "y", "x"]
        zarr.create_array(
            model, data=logits, chunks=(3, 256, 256), fill_value=np.nan, dimension_names=names, config=config
        )
        words = "--scores", "logits", "--trust-input", "--tile", tile, "--threads", 2, "--json"
        digests.append(jobs.events_of(jobs.succeed("label", model, *words, "-o", out))[-1]["digest"])
        maps.append(levels_of(out))
    assert digests[0] == digests[1]
    assert np.array_equal(maps[1][0] != 255, ~np.isnan(logits[0]))
    assert all(np.array_equal(stored, absent) for stored, absent in zip(*maps, strict=True))

"""Probabilities of 16 bits keep only the classes above each pixel's least, and give the map of the same values in 32."""

import json

import numpy as np
import pytest
import rasterio
import zarr

import jobs
import rasters

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("seed, kind, scale", [(1, "u2", 1), (2, "i2", 1), (3, "u2", 1e-4)])
def test_every_layout_gives_the_map_and_the_score_of_wider_numbers(seed, kind, scale, tmp_path):
    rng = np.random.default_rng(seed)
    truth, logits = rasters.speckled(seed, 90, 150, classes=40, noise=0.3)
    values = np.rint(10_000 * rasters.softmax(5 * logits)).clip(1)
    values[rng.integers(40, size=50), rng.integers(90, size=50), rng.integers(150, size=50)] = 0
    values[:, 20:30, 40:70], values[:, 60:, :25] = 7, 0
    legend = tmp_path / "legend.json"
    legend.write_text(json.dumps({"classes": [{"name": f"c{i}", "bias": i % 3 * 0.4} for i in range(40)]}))

    def answer(name, dtype, *flags, **options):
        with rasterio.open(rasters.write(tmp_path / name, values.astype(dtype), **options), "r+") as file:
            file.scales = [scale] * 40
        return label(tmp_path / name, *flags)

    def label(path, *flags):
        job = jobs.label(path, "--scores", "probabilities", "--trust-input", "--tile", 64, "--threads", 1, *flags)
        return job.done["digest"], job.done["score"], job.done["bound"]

    for flags in (), ("--legend", legend, "--window", "3,5,80x140"):
        wide = answer("wide.tif", "u4", *flags)
        assert answer("pixels.tif", kind, *flags, compress="lzw") == wide
        assert answer("masked.tif", kind, *flags, mask=np.ones(truth.shape, bool), interleave="band") == wide
        if scale == 1:
            zarr.create_array(tmp_path / "a.zarr", data=values.astype(kind), chunks=(40, 37, 50), overwrite=True)
            assert label(tmp_path / "a.zarr", *flags) == wide

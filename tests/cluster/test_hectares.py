"""A minimum mapping unit in hectares, on a grid whose pixels differ in size."""

import numpy as np
from rasterio.transform import from_origin

import rasters
import seamline


def test_a_cluster_merges_the_same_patches_as_one_process(calm, tmp_path):
    grid = {"crs": "EPSG:4326", "transform": from_origin(5, 80, 0.5, 0.5)}
    scores = rasters.write(tmp_path / "scores.tif", rasters.speckled(1, 150, 64, 3)[1], **grid)
    how = {"scores": "logits", "smoothing": 0.1, "tile": 32, "min_area": "9000km2"}
    alone = seamline.label(scores, **how)
    assert alone.report["merged_pixels"] > 0
    for upload in (False, True):
        assert np.array_equal(seamline.Client(calm.folder).submit(scores, upload=upload, **how).result(), alone)

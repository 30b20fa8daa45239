"""The proof of a map serves its updates, however a cluster has made that map."""

import numpy as np
import pytest

import rasters

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore")]


def test_an_upload_leaves_each_tile_its_own_terms(up):
    cluster, scores = up(1), rasters.speckled(1, 130, 700, 5)[1]
    for tile in 20, 100:
        command = "label", rasters.write("scores.tif", scores), *rasters.LOGITS, "--tile", tile, "-o", f"{tile}.tif"
        first = rasters.run(*command, "--upload", "--cluster", cluster.folder)
        rasters.write("scores.tif", scores, compress="deflate")
        update = rasters.run(*command, "--update", "--threads", 2)
        assert update["update"]["changed_tiles"] == 0 and np.isclose(update["score"], first["score"], 0, 0.1)

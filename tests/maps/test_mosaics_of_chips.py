"""A mosaic may have more files within a reader's reach than it keeps open."""

import numpy as np
import pytest

import jobs
import rasters
import stores

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("side, tile", [(64, 256), (32, 256), (32, 32)])
def test_each_small_file_in_a_store_is_opened_a_few_times(tmp_path, side, tile):
    count, requests = 14, []
    cuts = list(range(side, side * count, side))
    rasters.write_mosaic(tmp_path / "all.vrt", rasters.speckled(1, side * count, side * count, 3)[1], cuts, cuts)
    flags = *rasters.LOGITS, "--tile", tile, "--threads", 1
    with stores.web(tmp_path) as web, stores.serving(stores.Proxy(web, lambda _, path: requests.append(path))) as port:
        far = jobs.label(f"http://127.0.0.1:{port}/all.vrt", *flags)
    assert np.array_equal(far.labels, jobs.label(tmp_path / "all.vrt", *flags).labels)
    assert sum(path.endswith(".tif") for path in requests) <= 10 * count**2
